# gridcast_check_includes(TARGET [layers...]) fails TARGET's build if a file below the current folder
# includes a header of any other layer. Include paths alone cannot do that, since a layer needs the
# paths of all that its headers include in turn.
function(gridcast_check_includes target)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS *.cpp *.hpp)
  set(script ${PROJECT_SOURCE_DIR}/cmake/check-includes)
  add_custom_command(OUTPUT ${target}.includes DEPENDS ${script} ${files} VERBATIM
    COMMAND sh ${script} ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR} ${ARGN}
    COMMAND ${CMAKE_COMMAND} -E touch ${target}.includes)
  add_custom_target(${target}_includes DEPENDS ${target}.includes)
  add_dependencies(${target} ${target}_includes)
endfunction()

# gridcast_layer(NAME [USES layers...] [LIBRARIES others...] [PRECOMPILED set]) makes the target
# gridcast_NAME from every source below the current folder. Its headers are "NAME/file.hpp". It may
# include only those and the headers of the layers that it names, which must be lower ones.
function(gridcast_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 layer "" PRECOMPILED "USES;LIBRARIES")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  set(headers ${PROJECT_BINARY_DIR}/layers/${name})
  file(MAKE_DIRECTORY ${headers})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${headers}/${name} SYMBOLIC)
  add_library(gridcast_${name} STATIC ${sources})
  target_include_directories(gridcast_${name} PUBLIC ${headers} ${PROJECT_SOURCE_DIR}/include)
  foreach(lower ${layer_USES})
    if(NOT TARGET gridcast_${lower})
      message(FATAL_ERROR "The layer ${name} may not use ${lower}, which is not below it")
    endif()
    target_link_libraries(gridcast_${name} PUBLIC gridcast_${lower})
  endforeach()
  target_link_libraries(gridcast_${name} PUBLIC ${layer_LIBRARIES})
  if(NOT layer_PRECOMPILED)
    set(layer_PRECOMPILED standard)
  endif()
  gridcast_precompiled(${layer_PRECOMPILED} gridcast_${name})
  gridcast_check_includes(gridcast_${name} ${name} ${layer_USES})
endfunction()

# gridcast_tests(NAME [QUICK] [USES targets...]) makes one GoogleTest program of the folder's
# *_test.cpp. `make quick` runs those that are QUICK.
function(gridcast_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 tests QUICK "" USES)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE ${tests_USES} GTest::gmock GTest::gtest_main)
  gridcast_precompiled(test ${name}_tests)
  target_compile_options(${name}_tests PRIVATE $<$<CONFIG:Release>:-O1>)  # It compiles sooner.
  set(label whole)
  if(tests_QUICK)
    set(label quick)
    add_dependencies(quick_tests ${name}_tests)
  endif()
  gtest_discover_tests(${name}_tests TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       NO_PRETTY_VALUES DISCOVERY_TIMEOUT 300 PROPERTIES TIMEOUT 900 LABELS ${label})
endfunction()
