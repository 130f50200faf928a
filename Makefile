# Each target first installs what it lacks, from Debian 12's packages and npm, as root or through sudo.

BUILD ?= build
CMAKE_FLAGS ?=
JOBS ?= $(shell nproc)
# An end-to-end test runs a cluster, and often an encoder and a browser too.
CLUSTERS_AT_ONCE ?= $(shell echo $$(( ($(JOBS) + 5) / 6 )))
SEEDS ?= 200
UNIT_TESTS ?= .
END_TO_END ?= $(wildcard tests/end_to_end/*.test.mjs)

CXX_FILES = $(shell find src tools tests -name '*.cc' -o -name '*.h')
JS_FILES = 'src/**/*.js' 'tools/**/*.js' 'tests/**/*.mjs'

.PHONY: all run demo bench test test-long unit-test end-to-end-test known-issues-test everything lint format docs package configure clean
.NOTPARALLEL:

all: configure
	cmake --build $(BUILD) -j $(JOBS) --target tidewave

run: all
	$(BUILD)/tidewave rehearse

demo: needs-demo all
	$(BUILD)/tidewave up --demo

bench: all
	$(BUILD)/tidewave bench $(BENCH_FLAGS)

test: unit-test end-to-end-test known-issues-test

everything: needs-test configure
	cmake --build $(BUILD) -j $(JOBS)

unit-test: everything
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --no-tests=error -R '$(UNIT_TESTS)'
	$(BUILD)/simulate --seeds $(SEEDS)
	$(BUILD)/simulate --pool --seeds 20

end-to-end-test: needs-test all
	TIDEWAVE=$(abspath $(BUILD))/tidewave node --test --test-reporter=spec \
	  --test-concurrency=$(CLUSTERS_AT_ONCE) $(END_TO_END)

# These are expected to fail. They come last, so that they cannot disturb a timed test.
known-issues-test:
	$(MAKE) end-to-end-test END_TO_END="$(wildcard tests/known_issues/*.test.mjs)"

# What takes too long for CI: seed sweeps, planted bugs and soaks. Each is a tidewave_long_test() in cmake/tests.cmake.
test-long: everything
	cmake --build $(BUILD) -j $(JOBS) --target long_tests -- -k 0

lint: needs-lint configure
	@clang-format --dry-run --Werror $(CXX_FILES)
	npx prettier --log-level warn --check $(JS_FILES)
	npx eslint .
	npx tsc
	@printf '%s\n' $(filter %.cc,$(CXX_FILES)) | xargs -P $(JOBS) -n 1 clang-tidy -p $(BUILD) --quiet \
	  --extra-arg=-fno-caret-diagnostics

format: needs-lint node_modules/.complete
	@clang-format -i $(CXX_FILES)
	npx prettier --log-level warn --write $(JS_FILES)

docs: all
	for page in settings metrics commands; do $(BUILD)/tidewave reference $$page > docs/reference/$$page.md; done

package: needs-package all
	cd $(BUILD) && cpack

configure: needs-build node_modules/.complete
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja $(CMAKE_FLAGS)

node_modules/.complete: package-lock.json | needs-build
	npm ci --no-audit --no-fund
	@touch $@

needs-%:
	@packaging/install-needs packaging/needs/$*.txt

clean:
	rm -rf $(BUILD)
