# The entry points for building, trying, testing and packaging Picket on Debian 12.
# docs/development.md describes each target.

BUILD_PACKAGES := g++ cmake ninja-build pkgconf ccache mold protobuf-compiler libboost1.81-dev \
  libcli11-dev libcsv-dev libfmt-dev libgoogle-perftools-dev libisal-dev libprotobuf-dev \
  libpugixml-dev librocksdb-dev libspdlog-dev libssl-dev libtomlplusplus-dev liburing-dev \
  libxxhash-dev nlohmann-json3-dev zlib1g-dev
LINT_PACKAGES := clang-format-19 clang-tidy-19 flake8 mypy python3 python3-matplotlib shellcheck
TEST_PACKAGES := chromium libclang-rt-19-dev libgtest-dev libgmock-dev librapidcheck-dev nftables \
  openssl prometheus python3-pytest python3-pytest-xdist spin
PACKAGING_PACKAGES := binutils dpkg-dev xz-utils

# A compiler process may need 1.5 GiB.
JOBS ?= $(shell awk -v cores="$$(nproc)" '/^MemTotal/ { jobs = int($$2 / 1572864); \
  print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
CLUSTER_JOBS ?= $(shell echo $$(( $(JOBS) / 4 + 2 )))
# These would add most of an hour on two cores, so `make test` omits them with fewer than four jobs.
# `make test OMITTED_CHECKS=` runs everything.
OMITTED_CHECKS ?= $(if $(filter 1 2 3,$(JOBS)),test-asan test-tsan test-model)
# Debian's interpreter sees Debian's modules; another python3 on PATH may not.
PYTHON ?= /usr/bin/python3
PYTEST := $(PYTHON) -m pytest -n $(CLUSTER_JOBS) --basetemp build/pytest
DEMO_DIR ?= build/demo

find_files = $(shell find .ci examples include model packaging src tests tools \
  -name node_modules -prune -o -type f \( $(1) \) -print)
CXX_FILES = $(call find_files,-name '*.cc' -o -name '*.h')
PYTHON_FILES = $(call find_files,-name '*.py')
SHELL_SCRIPTS = $(shell grep -lE '^.!/(bin/|usr/bin/env ba)sh' $(call find_files,-executable))

.NOTPARALLEL:
.PHONY: build run stop package clean docs format lint tidy test test-unit test-model test-cluster \
  test-asan test-tsan build-packages test-packages

build: build-packages build/release/build.ninja
	cmake --build build/release --parallel $(JOBS)

run: build
	@examples/demo build/release/bin/picket $(DEMO_DIR)

stop:
	build/release/bin/picket local down --dir $(DEMO_DIR)

package: build
	@packaging/install-packages $(PACKAGING_PACKAGES)
	packaging/build-packages build/release build/package

test: $(filter-out $(OMITTED_CHECKS),lint test-unit test-cluster test-asan test-tsan test-model tidy)
	@echo "Passed: $^. Omitted: $(or $(OMITTED_CHECKS),nothing)."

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
tidy: test-packages build/test/build.ninja
	cmake --build build/test --parallel $(JOBS) --target picket_proto
	run-clang-tidy-19 -quiet -j $(JOBS) -p build/test '^$(CURDIR)/$(TIDY_FILES)'

# The unit tests, and the simulator's scenarios and fixed seeds.
test-unit: test-packages build/test/build.ninja
	cmake --build build/test --parallel $(JOBS)
	ctest --test-dir build/test --parallel $(JOBS) --output-on-failure --timeout 7200

test-model: test-packages
	model/check

test-cluster: test-packages package
	$(PYTEST) tests

test-asan test-tsan: test-%: test-packages build/%/build.ninja
	cmake --build build/$* --parallel $(JOBS) --target picket
	PICKET_BINARY=build/$*/bin/picket $(PYTEST) -m fault tests

build/%/build.ninja:
	cmake --preset $*

build-packages:
	@packaging/install-packages $(BUILD_PACKAGES)

test-packages:
	@packaging/install-packages $(BUILD_PACKAGES) $(LINT_PACKAGES) $(TEST_PACKAGES)

clean:
	@if [ -f $(DEMO_DIR)/cluster.json ]; then $(MAKE) stop; fi
	rm -rf build
