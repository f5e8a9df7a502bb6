add_executable(time-algorithms time_algorithms.cpp)
target_link_libraries(time-algorithms PRIVATE gridcast_bench)

add_executable(time-planning time_planning.cpp)
target_link_libraries(time-planning PRIVATE gridcast_bench)

# against-peers builds its own, with each library. This one keeps the source compiling.
add_executable(time-collectives peers/collectives.cpp)
target_link_libraries(time-collectives PRIVATE gridcast)
