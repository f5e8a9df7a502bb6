gridcast_tests(bench USES gridcast_bench)
add_dependencies(bench_tests gridcast_command)
target_compile_definitions(bench_tests PRIVATE GRIDCAST_COMMAND="$<TARGET_FILE:gridcast_command>"
                                               WORKLOADS="${PROJECT_SOURCE_DIR}/workloads"
                                               GRIDCAST_BUILD="${PROJECT_BINARY_DIR}"
                                               GRIDCAST_SOURCE="${PROJECT_SOURCE_DIR}")
