add_executable(time-algorithms time_algorithms.cpp)
target_link_libraries(time-algorithms PRIVATE gridcast_bench)

add_executable(time-planning time_planning.cpp)
target_link_libraries(time-planning PRIVATE gridcast_bench)
