# Each target first installs what it lacks, from Debian 12's packages and npm, as root or through sudo.

BUILD ?= build
CMAKE_FLAGS ?=
JOBS ?= $(shell nproc)
# An end-to-end test runs a cluster, and often an encoder and browsers too. Each file gets this many cores to itself.
CORES_EACH ?= 4
SEEDS ?= 200
# The folders whose unit tests are built and run, such as "edge net". All, if empty.
FOLDERS ?=
SCENARIOS = tests/end_to_end/scenarios.test.mjs
END_TO_END ?= $(filter-out $(SCENARIOS),$(wildcard tests/end_to_end/*.test.mjs tests/known_issues/*.test.mjs player/test/*.test.mjs))

# The commit of the last release.
RELEASED_COMMIT = b94c155a

CXX_FILES = $(shell find src tools tests -name '*.cc' -o -name '*.c' -o -name '*.h')
JS_FILES = 'src/**/*.js' 'tools/**/*.js' 'tools/**/*.mjs' 'tests/**/*.mjs' 'player/src/*.js' 'player/*.mjs' 'player/test/*.mjs'
NODE_TEST = TIDEWAVE=$(abspath $(BUILD))/tidewave node --test --test-reporter=spec

.PHONY: all run demo bench test test-programs unit-test end-to-end-test scenarios-test test-long fuzzers fuzz
.PHONY: lint format docs package image released planted configure configure-files clean
.NOTPARALLEL:

all: configure
	cmake --build $(BUILD) -j $(JOBS) --target tidewave

run: all
	$(BUILD)/tidewave rehearse

demo: needs-demo all
	$(BUILD)/tidewave up --demo

bench: all
	$(BUILD)/tidewave bench $(BENCH_FLAGS)

test: unit-test end-to-end-test scenarios-test

test-programs: needs-test configure
	cmake --build $(BUILD) -j $(JOBS) $(if $(FOLDERS),--target tidewave simulate $(FOLDERS:=_test))

unit-test: test-programs
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --no-tests=error $(CTEST_FLAGS) \
	  $(if $(FOLDERS),-R '^($(shell echo $(FOLDERS) | tr ' ' '|'))\.')
	$(BUILD)/simulate --jobs $(JOBS) --seeds $(SEEDS)
	$(BUILD)/simulate --jobs $(JOBS) --pool --seeds 20

end-to-end-test: needs-test all
	cmake --build $(BUILD) -j $(JOBS) --target tidewave-earlier
	TIDEWAVE=$(abspath $(BUILD))/tidewave node tests/end_to_end/run.mjs $(CORES_EACH) $(END_TO_END)

# The last release's program, from this repository's history. Tests upgrade from it if TIDEWAVE_EARLIER names it.
released:
	test -d build-released || git archive --prefix=build-released/ $(RELEASED_COMMIT) | tar -x
	$(MAKE) -C build-released BUILD=build CMAKE_FLAGS=-DTIDEWAVE_TESTS=OFF

# Their guards are timed, so no other test runs beside them.
scenarios-test: needs-test all
	$(NODE_TEST) $(SCENARIOS)

# What takes too long for CI: seed sweeps, planted bugs and soaks. Each is a tidewave_long_test() in
# cmake/tests.cmake, or a file of tests/long.
test-long: test-programs
	status=0; \
	cmake --build $(BUILD) -j $(JOBS) --target long_tests -- -k 0 || status=1; \
	$(NODE_TEST) --test-concurrency=1 tests/long/*.test.mjs || status=1; \
	$(MAKE) planted || status=1; \
	.ci/run asan-sweeps || status=1; \
	exit $$status

# The simulators must catch each bug of tests/sim/planted. PLANTED=planted_promises takes those of promises 1 to 3.
PLANTED ?= planted
planted: configure-files
	cmake --build build-files -j $(JOBS) --target $(PLANTED) -- -k 0

# These need a build with TIDEWAVE_FUZZ, such as `.ci/run fuzz` makes.
fuzzers fuzz: configure
	cmake --build $(BUILD) -j $(JOBS) --target $@

# clang-tidy needs a command for each file, and not for each batch.
lint: needs-lint configure-files
	@JOBS=$(JOBS) .ci/lint

format: needs-lint node_modules/.complete
	@clang-format -i $(CXX_FILES)
	npx prettier --log-level warn --write $(JS_FILES)

docs: all
	for page in settings metrics commands; do $(BUILD)/tidewave reference $$page > docs/reference/$$page.md; done
	$(BUILD)/tidewave reference openapi > docs/reference/openapi.json

package: needs-package all
	cd $(BUILD) && cpack

image: needs-image package
	packaging/make-image $(BUILD)/tidewave_$$($(BUILD)/tidewave --version | cut -d ' ' -f 2)_*.deb $(BUILD)/tidewave-image.tar

configure: needs-build node_modules/.complete
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja $(CMAKE_FLAGS)

# A second build, which compiles each file by itself.
configure-files:
	@$(MAKE) --no-print-directory configure BUILD=build-files CMAKE_FLAGS=-DCMAKE_UNITY_BUILD=OFF
	@cmake --build build-files --target build.ninja

node_modules/.complete: package-lock.json | needs-build
	npm ci --no-audit --no-fund
	@touch $@

needs-%:
	@packaging/install-needs packaging/needs/$*.txt

clean:
	rm -rf $(BUILD)
