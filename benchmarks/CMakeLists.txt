add_executable(time-algorithms time_algorithms.cpp)
target_link_libraries(time-algorithms PRIVATE gridcast_bench)

add_executable(time-planning time_planning.cpp)
target_link_libraries(time-planning PRIVATE gridcast_bench)

# against-peers builds its own, with each library. This one keeps the source compiling.
add_executable(time-collectives peers/collectives.cpp)
target_link_libraries(time-collectives PRIVATE gridcast)

add_executable(node-roofline peers/node_roofline.cpp)
target_link_libraries(node-roofline PRIVATE gridcast_base Threads::Threads)

add_executable(link-roofline peers/link_roofline.cpp)
target_link_libraries(link-roofline PRIVATE gridcast_transport)

# For from-each-language.
add_executable(every_cpp languages/every.cpp)
target_link_libraries(every_cpp PRIVATE gridcast)
add_executable(every_c languages/every.c)
target_link_libraries(every_c PRIVATE gridcast)
if(TARGET gridcast::fortran)
  add_executable(every_fortran languages/every.f90)
  target_link_libraries(every_fortran PRIVATE gridcast::fortran)
endif()

add_executable(time-saves time_saves.cpp)
target_link_libraries(time-saves PRIVATE gridcast)

add_executable(time-exact-sum time_exact_sum.cpp)
target_link_libraries(time-exact-sum PRIVATE gridcast_base)

add_executable(time-messages peers/messages.cpp)
target_link_libraries(time-messages PRIVATE gridcast)
