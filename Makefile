# The entry points for building, trying, testing and packaging Picket on Debian 12.
# docs/development.md describes each target.

BUILD_PACKAGES := g++ cmake ninja-build pkgconf ccache mold protobuf-compiler libboost1.81-dev \
  libcli11-dev libcsv-dev libfmt-dev libgoogle-perftools-dev libisal-dev libprotobuf-dev \
  libpugixml-dev librocksdb-dev libspdlog-dev libssl-dev libtomlplusplus-dev liburing-dev \
  libxxhash-dev nlohmann-json3-dev python3 zlib1g-dev
LINT_PACKAGES := clang-format-19 flake8 mypy python3 python3-matplotlib shellcheck
# Unlike version 19, clang-tidy 22 matches nothing in system headers, which halves its time.
TEST_PACKAGES := btrfs-progs chromium clang-19 clang-22 clang-tidy-22 git iproute2 \
  libclang-rt-19-dev libgtest-dev libgmock-dev librapidcheck-dev nftables nginx-light openssl \
  prometheus python3-pytest python3-pytest-xdist rocksdb-tools spin strace xfsprogs
PACKAGING_PACKAGES := binutils dpkg-dev xz-utils

# A compiler process may need 1.5 GiB.
JOBS ?= $(shell awk -v cores="$$(nproc)" '/^MemTotal/ { jobs = int($$2 / 1572864); \
  print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
CLUSTER_JOBS ?= $(shell echo $$(( $(JOBS) / 4 + 2 )))
SANITIZED_CLUSTER_JOBS ?= $(shell echo $$(( $(JOBS) / 5 + 1 )))
IS_LARGE_MACHINE := $(shell [ $(JOBS) -ge 24 ] && echo 1)
IS_SMALL_MACHINE := $(filter 1 2 3,$(JOBS))
CHECKS := test-model test-cluster test-unit test-asan test-asan-unit test-exclusive test-tsan tidy
# These would add hours on two cores, so `make test` omits them with fewer than four jobs.
# `make test OMITTED_CHECKS=` runs everything.
OMITTED_CHECKS ?= $(if $(IS_SMALL_MACHINE),test-model test-asan test-asan-unit test-tsan tidy)
SELECTED_CHECKS := $(filter-out $(OMITTED_CHECKS),$(CHECKS))
# Debian's interpreter sees Debian's modules; another python3 on PATH may not.
PYTHON ?= /usr/bin/python3
# A failed test may wait for 3 minutes, so a cause that fails every test would take hours.
PYTEST = $(PYTHON) -m pytest --basetemp build/pytest-$@ -p no:cacheprovider --maxfail 10 \
  $(if $(IS_ROOT),--private-network)
# Another user omits the tests with real processes that need root, and runs them with `test-root`.
IS_ROOT := $(filter 0,$(shell id -u))
# The packet filter's tests need root, which another user is in a network namespace of their own.
AS_ROOT := $(if $(IS_ROOT),,unshare --map-root-user --net \
  sh -c 'ip link set lo up && exec "$$@"' sh)
# Here and below, `nice` leaves the processors to the servers of the tests that run meanwhile.
CTEST := $(AS_ROOT) nice ctest --parallel $(JOBS) --output-on-failure --timeout 7200
COVERAGE_DIRECTORY := $(CURDIR)/build/test/reached-markers
DEMO_DIR ?= build/demo

find_files = $(shell find .ci examples include model packaging src tests tools \
  -name node_modules -prune -o -type f \( $(1) \) -print)
CXX_FILES = $(call find_files,-name '*.cc' -o -name '*.h')
PYTHON_FILES = $(call find_files,-name '*.py')
SHELL_SCRIPTS = $(shell grep -lE '^.!/(bin/|usr/bin/env ba)sh' $(call find_files,-executable))

.PHONY: build run stop package clean docs format lint tidy test test-fast test-unit test-model \
  test-cluster test-asan test-asan-unit test-tsan build-test build-asan build-asan-program \
  build-tsan-program build-packages test-packages s3-clients previous-release test-root \
  test-exclusive

# Lets ccache reuse what g++ has compiled in another checkout. Clang's precompiled headers contain
# absolute paths, and so cannot be shared.
GCC_BUILDS := build build-test build-asan build-asan-program previous-release
$(GCC_BUILDS): export CCACHE_BASEDIR = $(CURDIR)
$(GCC_BUILDS): export CCACHE_NOHASHDIR = 1

build: build/release/build.ninja
	nice cmake --build build/release --parallel $(JOBS)

run: build
	@examples/demo build/release/bin/picket $(DEMO_DIR)

stop:
	build/release/bin/picket local down --dir $(DEMO_DIR)

package: build
	@packaging/install-packages $(PACKAGING_PACKAGES)
	packaging/build-packages build/release build/package

test:
	@$(MAKE) --no-print-directory test-packages s3-clients lint
	@$(MAKE) --no-print-directory $(if $(IS_SMALL_MACHINE),--jobs=1,--jobs --output-sync=target \
	  --keep-going HAS_PARALLEL_CHECKS=1) $(SELECTED_CHECKS)
	@echo "Passed: lint $(SELECTED_CHECKS). Omitted: $(or $(OMITTED_CHECKS),nothing)."
	$(if $(IS_ROOT),,@echo "The tests that need root did not run: make test-root runs them with sudo.")

ifdef HAS_PARALLEL_CHECKS
# Each of these takes all of JOBS and its memory, so they run one after another, beside the tests.
# What the tests with real processes need comes first, because those mostly wait.
previous-release: | build
build-tsan-program: | previous-release
build-asan-program: | build-tsan-program
build-test: | build-asan
tidy: | build-test
test-exclusive: | $(filter-out test-exclusive,$(SELECTED_CHECKS))
# A test with real processes takes up to a core on average, so fewer cores run the suites in turn.
ifndef IS_LARGE_MACHINE
test-asan: | $(filter test-cluster,$(SELECTED_CHECKS))
test-tsan: | $(filter test-cluster test-asan,$(SELECTED_CHECKS))
endif
endif

test-fast: lint build-test
	$(CTEST) --test-dir build/test/tests/unit
	build/test/bin/picket_simulator --seeds 1000 --jobs $(JOBS)

lint:
	@packaging/install-packages $(LINT_PACKAGES)
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	@shellcheck $(SHELL_SCRIPTS)
	@$(PYTHON) -m flake8 $(PYTHON_FILES)
	@$(PYTHON) -m mypy $(filter-out tests/%,$(PYTHON_FILES))

format:
	@clang-format-19 -i $(CXX_FILES)

docs: build
	PYTHONPATH=tests $(PYTHON) tests/cluster/update_settings_table.py

# TIDY_FILES is a regular expression for paths, such as src/store/.
TIDY_FILES ?= (src|tests|examples)/
tidy: build/tidy/build.ninja
	cmake --build build/tidy --target picket_proto_sources picket_headers picket_test_headers
	nice -n 19 run-clang-tidy-22 -quiet -hide-progress -j $(JOBS) -p build/tidy \
	  '^$(CURDIR)/$(TIDY_FILES)'

# The unit tests, the fuzz inputs, and the simulator's scenarios and fixed seeds.
test-unit: build-test
	rm -rf '$(COVERAGE_DIRECTORY)' && mkdir '$(COVERAGE_DIRECTORY)'
	PICKET_COVERAGE_DIRECTORY='$(COVERAGE_DIRECTORY)' $(CTEST) --test-dir build/test
	$(PYTHON) tests/simulation/markers.py '$(COVERAGE_DIRECTORY)'

# A run with a weakened rule may break any invariant, so a sanitizer's report would mean nothing.
# `scale` and the scenarios on bounded state repeat the same code for a quarter of an hour.
test-asan-unit: build-asan
	GTEST_FILTER='-*Weakened*' $(CTEST) --test-dir build/asan \
	  --exclude-regex '^weakened_|^scale$$|^scenarios\.BoundedState$$'

test-model: test-packages
	MODEL_JOBS=$$(( $(JOBS) / 8 + 2 )) nice model/check

test-cluster: test-packages s3-clients previous-release package
	$(PYTEST) -n $(CLUSTER_JOBS) -m 'not exclusive$(if $(IS_ROOT),, and not root)' tests

test-exclusive: test-packages s3-clients build
	$(PYTEST) -n 0 -m 'exclusive$(if $(IS_ROOT),, and not root)' tests

# Writes nothing that root owns into the checkout.
test-root: test-packages build
	$(if $(IS_ROOT),,sudo) $(PYTHON) -B -m pytest -n $(CLUSTER_JOBS) -p no:cacheprovider -m root \
	  tests

test-asan test-tsan: test-%: s3-clients previous-release build-%-program
	PICKET_IS_SANITIZED=1 PICKET_BINARY=build/$*/bin/picket $(PYTEST) \
	  -n $(SANITIZED_CLUSTER_JOBS) -m 'fault$(if $(IS_ROOT),, and not root)' tests

build-asan-program build-tsan-program: build-%-program: build/%/build.ninja
	nice cmake --build build/$* --parallel $(JOBS) --target picket picket_backup

# Two builds must not run in one directory at once.
build-asan: build-asan-program
build-test build-asan: build-%: build/%/build.ninja
	nice cmake --build build/$* --parallel $(JOBS)

build/release/build.ninja: | build-packages
	cmake --preset release

$(patsubst %,build/%/build.ninja,test asan tsan tidy): build/%/build.ninja: | test-packages
	cmake --preset $*

build-packages:
	@packaging/install-packages $(BUILD_PACKAGES)

test-packages:
	@packaging/install-packages $(BUILD_PACKAGES) $(LINT_PACKAGES) $(TEST_PACKAGES) \
	  $(PACKAGING_PACKAGES)

s3-clients:
	@tests/s3/install-clients .cache/s3-clients
	@tests/s3/install-minio .cache/s3-clients

previous-release: test-packages
	@nice tests/build-previous-release $(JOBS)
	@nice tests/build-previous-release $(JOBS) b3d1e3b

clean:
	@if [ -f $(DEMO_DIR)/cluster.json ]; then $(MAKE) stop; fi
	rm -rf build
