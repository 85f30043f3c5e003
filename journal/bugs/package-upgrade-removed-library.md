# The package upgrade removed the library that programs of 0.2.0 need

- **Id:** tools-4. Found by a tester (a model).
- **Symptom:** The tester saw that the package has only `libpicket.so.2`. With dpkg, a program that needs
  `libpicket.so.1` no longer started after the upgrade.
- **Cause:** The library is in the unversioned package, and dpkg removes the files that a new version lacks.
- **Fix:** `preinst` copies the installed library to `/usr/lib/picket-previous`. `postinst` links it under its soname,
  or removes the copy if the new package has that soname. `postrm` removes both with the package. That also covers later
  changes of the soname, so the package is not split.
- **Test:** `test_package_upgrade_keeps_the_previous_library` in `tests/cluster/test_packages.py`. It runs dpkg in a
  directory of its own, from a stand-in for 0.2.0's package.
