add_executable(runtime_rank rank_program.cpp)
set_target_properties(runtime_rank PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(runtime_rank PRIVATE gridcast)

gridcast_tests(runtime USES gridcast_runtime)
string(LENGTH "${GRIDCAST_SANITIZE}" sanitized)
add_dependencies(runtime_tests runtime_rank)
target_compile_definitions(runtime_tests PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                           SANITIZED=$<BOOL:${sanitized}> RANK_PROGRAM="$<TARGET_FILE:runtime_rank>")

add_executable(exit_hook_program exit_hook_program.cpp)
set_target_properties(exit_hook_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(exit_hook_program PRIVATE gridcast_runtime)
foreach(how return errx quick_exit thread)
  add_test(NAME runtime.ExitHook.comes_first_in_${how}
           COMMAND sh -c "\"$0\" ${how}; test $? = 3" $<TARGET_FILE:exit_hook_program>)
endforeach()
