# make build, make test and make run. CMake does the work.
BUILD ?= build
JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=

.PHONY: build test run deb sanitize races lint clean packages

build: packages
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja $(CMAKE_FLAGS)
	cmake --build $(BUILD) -j $(JOBS)

test: build
	@tools/install-packages test
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure

sanitize:
	$(MAKE) test BUILD=$(BUILD)-sanitize CMAKE_FLAGS=-DGRIDCAST_SANITIZE=address,undefined

races: packages
	tools/check-races $(BUILD)-threads $(JOBS)

lint: build
	@tools/install-packages lint
	tools/lint $(BUILD)

# The main job on 1,024 processes, at a scale that suits this machine. With the naive tree a timestep
# takes two minutes, so the one that it is compared with is simulated.
run: build
	$(BUILD)/gridcast bench workloads/stratus-forge.toml --scale auto --json $(BUILD)/result.json
	$(BUILD)/gridcast bench workloads/stratus-forge.toml --scale 100 --simulate --timesteps 1 \
	  --algorithm broadcast=naive --json $(BUILD)/naive.json > $(BUILD)/naive.txt
	$(BUILD)/gridcast report $(BUILD)/result.json $(BUILD)/naive.json -o $(BUILD)/report.html

deb: build
	cpack --config $(BUILD)/CPackConfig.cmake -B $(BUILD)

packages:
	@tools/install-packages build

clean:
	rm -rf $(BUILD) $(BUILD)-sanitize $(BUILD)-threads
