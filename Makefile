# make build, make test and make run. CMake does the work.
BUILD ?= build
JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=

.PHONY: build test sanitize lint clean packages

build: packages
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja $(CMAKE_FLAGS)
	cmake --build $(BUILD) -j $(JOBS)

test: build
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure

sanitize:
	$(MAKE) test BUILD=$(BUILD)-sanitize CMAKE_FLAGS=-DGRIDCAST_SANITIZE=address,undefined

lint: build
	@tools/install-packages lint
	tools/lint $(BUILD)

packages:
	@tools/install-packages build

clean:
	rm -rf $(BUILD) $(BUILD)-sanitize
