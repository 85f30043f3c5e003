# The entry points for building, trying, testing and packaging Picket on Debian 12.
# docs/development.md describes each target.

BUILD_PACKAGES := g++ cmake ninja-build pkgconf ccache mold protobuf-compiler libboost1.81-dev \
  libcli11-dev libcsv-dev libfmt-dev libgoogle-perftools-dev libisal-dev libprotobuf-dev \
  libpugixml-dev librocksdb-dev libspdlog-dev libssl-dev libtomlplusplus-dev liburing-dev \
  libxxhash-dev nlohmann-json3-dev python3 zlib1g-dev
LINT_PACKAGES := clang-format-19 clang-tidy-19 flake8 mypy python3 python3-matplotlib shellcheck
TEST_PACKAGES := btrfs-progs chromium clang-19 git iproute2 libclang-rt-19-dev libgtest-dev \
  libgmock-dev librapidcheck-dev nftables nginx-light openssl prometheus python3-pytest \
  python3-pytest-xdist spin strace xfsprogs
PACKAGING_PACKAGES := binutils dpkg-dev xz-utils

# A compiler process may need 1.5 GiB.
JOBS ?= $(shell awk -v cores="$$(nproc)" '/^MemTotal/ { jobs = int($$2 / 1572864); \
  print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
CLUSTER_JOBS ?= $(shell echo $$(( $(JOBS) / 4 + 2 )))
IS_SMALL_MACHINE := $(filter 1 2 3,$(JOBS))
CHECKS := test-model test-cluster test-unit test-asan test-asan-unit test-exclusive test-tsan tidy
# These would add hours on two cores, so `make test` omits them with fewer than four jobs.
# `make test OMITTED_CHECKS=` runs everything.
OMITTED_CHECKS ?= $(if $(IS_SMALL_MACHINE),test-model test-asan test-asan-unit test-tsan tidy)
SELECTED_CHECKS := $(filter-out $(OMITTED_CHECKS),$(CHECKS))
# Debian's interpreter sees Debian's modules; another python3 on PATH may not.
PYTHON ?= /usr/bin/python3
PYTEST = $(PYTHON) -m pytest -n $(CLUSTER_JOBS) --basetemp build/pytest-$@ -p no:cacheprovider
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

.PHONY: build run stop package clean docs format lint tidy test test-unit test-model test-cluster \
  test-asan test-asan-unit test-tsan build-test build-asan build-tsan build-packages test-packages \
  s3-clients previous-release test-root test-exclusive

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

# Each of these takes all of JOBS and its memory, so they run one after another, beside the tests.
ifdef HAS_PARALLEL_CHECKS
previous-release: | build
build-asan: | previous-release
build-test: | build-asan
build-tsan: | build-test
tidy: | build-tsan
# The servers of two of these suites would overload the machine, and so fail each other's requests.
test-asan: | $(filter test-cluster,$(SELECTED_CHECKS))
test-exclusive: | $(filter-out test-exclusive test-tsan,$(SELECTED_CHECKS))
# With TSan, a node needs most of a core for these tests' loads, so nothing runs beside them.
test-tsan: | $(filter-out test-tsan,$(SELECTED_CHECKS))
endif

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
tidy: build/test/build.ninja
	cmake --build build/test --parallel $(JOBS) --target picket_proto
	nice -n 19 run-clang-tidy-19 -quiet -j $(JOBS) -p build/test '^$(CURDIR)/$(TIDY_FILES)'

# The unit tests, the fuzz inputs, and the simulator's scenarios and fixed seeds.
test-unit: build-test
	rm -rf '$(COVERAGE_DIRECTORY)' && mkdir '$(COVERAGE_DIRECTORY)'
	PICKET_COVERAGE_DIRECTORY='$(COVERAGE_DIRECTORY)' $(CTEST) --test-dir build/test
	$(PYTHON) tests/simulation/markers.py '$(COVERAGE_DIRECTORY)'

# A run with a weakened rule may break any invariant, so a sanitizer's report would mean nothing.
# `scale` and the scenarios on bounded state repeat the same code for a quarter of an hour.
test-asan-unit: build-asan
	GTEST_FILTER='-*Weakened*' $(CTEST) --test-dir build/asan \
	  --exclude-regex '^weakened_|^scale$$|_bounded_state$$'

test-model: test-packages
	MODEL_JOBS=$$(( $(JOBS) / 8 + 2 )) nice model/check

test-cluster: test-packages s3-clients previous-release package
	$(PYTEST) -m 'not exclusive$(if $(IS_ROOT),, and not root)' tests

test-exclusive: test-packages s3-clients build
	$(PYTEST) -n 0 -m exclusive tests

# Writes nothing that root owns into the checkout.
test-root: test-packages build
	$(if $(IS_ROOT),,sudo) $(PYTHON) -B -m pytest -n $(CLUSTER_JOBS) -p no:cacheprovider -m root \
	  tests

# The arguments are the preset, and a condition on the tests' markers.
run_sanitized = PICKET_IS_SANITIZED=$(1) PICKET_BINARY=build/$(1)/bin/picket $(PYTEST) \
  -m '$(2)$(if $(IS_ROOT),, and not root)' tests

test-asan: s3-clients previous-release build-asan
	$(call run_sanitized,asan,fault)

test-tsan: s3-clients previous-release build-tsan
	$(call run_sanitized,tsan,fault and heavy_load) -n $$(( $(JOBS) / 16 + 1 ))
	$(call run_sanitized,tsan,fault and not heavy_load)

build-test build-asan build-tsan: build-%: build/%/build.ninja
	nice cmake --build build/$* --parallel $(JOBS) $(if $(filter tsan,$*),--target picket)

build/release/build.ninja: | build-packages
	cmake --preset release

$(foreach preset,test asan tsan,build/$(preset)/build.ninja): build/%/build.ninja: | test-packages
	cmake --preset $*

build-packages:
	@packaging/install-packages $(BUILD_PACKAGES)

test-packages:
	@packaging/install-packages $(BUILD_PACKAGES) $(LINT_PACKAGES) $(TEST_PACKAGES) \
	  $(PACKAGING_PACKAGES)

s3-clients:
	@tests/s3/install-clients .cache/s3-clients

previous-release: test-packages
	@nice tests/build-previous-release $(JOBS)

clean:
	@if [ -f $(DEMO_DIR)/cluster.json ]; then $(MAKE) stop; fi
	rm -rf build
