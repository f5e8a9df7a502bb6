cmake_minimum_required(VERSION 3.22)
project(gridcast VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()

# Gains reports of bad memory use, undefined behaviour or races. Off because it slows the code, by
# how much was not measured. Turn it on to test, as `make sanitize` and `make races` do. See
# journal/measurements/careless-programs.md.
set(GRIDCAST_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")
option(GRIDCAST_TESTS "Build the tests" ON)

include(cmake/Flags.cmake)
include(cmake/Libraries.cmake)
include(cmake/PrecompiledHeaders.cmake)
include(cmake/Layers.cmake)
include(cmake/PcFiles.cmake)
include(cmake/RunPaths.cmake)

# Lowest first: a folder may use only those before it.
foreach(folder base coding os grid plan verifier fabric membership engine storage client checkpoint observe
        config transport bootstrap runtime sim history launch workload bench report check cli)
  add_subdirectory(src/${folder})
endforeach()

add_subdirectory(src/bindings)
add_subdirectory(examples)
include(cmake/Install.cmake)

if(GRIDCAST_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(audit)
  add_subdirectory(benchmarks)
endif()
