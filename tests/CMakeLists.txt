find_package(GTest REQUIRED)
include(GoogleTest)
gridcast_header_set(test HEADERS <gmock/gmock.h> LIBRARIES GTest::gmock)
add_custom_target(quick_tests)

# gridcast_script_tests(PREFIX FILE [NAME=VALUE...] [CORES N]) makes a test of each case in a unittest
# file. Each reserves one core unless told otherwise, since a job's processes mostly wait.
find_package(Python 3.9 REQUIRED COMPONENTS Interpreter)
function(gridcast_script_tests prefix script)
  cmake_parse_arguments(PARSE_ARGV 2 script "" CORES "")
  if(NOT script_CORES)
    set(script_CORES 1)
  endif()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script})
  file(STRINGS ${script} lines REGEX "^class |^    def test_")
  set(variables BUILD_DIR=${PROJECT_BINARY_DIR}
      PYTHONPATH=${CMAKE_CURRENT_SOURCE_DIR}:${PROJECT_SOURCE_DIR}/tests
      ${script_UNPARSED_ARGUMENTS})
  foreach(line ${lines})
    if(line MATCHES "^class ([A-Za-z]+)")
      set(class ${CMAKE_MATCH_1})
    elseif(line MATCHES "def test_([a-z0-9_]+)")
      set(name ${prefix}.${class}.${CMAKE_MATCH_1})
      add_test(NAME ${name} COMMAND Python::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/${script}
                                    ${class}.test_${CMAKE_MATCH_1})
      set_tests_properties(${name} PROPERTIES ENVIRONMENT "${variables}" SKIP_RETURN_CODE 77
                           PROCESSORS ${script_CORES} TIMEOUT 900)
    endif()
  endforeach()
endfunction()

file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  get_filename_component(folder ${suite} DIRECTORY)
  add_subdirectory(${folder})
endforeach()
