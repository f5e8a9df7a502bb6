gridcast_tests(storage QUICK USES gridcast_sim)
target_sources(storage_tests PRIVATE disk_job.cpp volatile_disks.cpp)
target_link_options(storage_tests PRIVATE LINKER:--wrap=fsync)  # See disk_job.hpp.
target_link_options(storage_tests PRIVATE LINKER:--wrap=renameat)  # See naming_copies_test.cpp.
target_link_options(storage_tests PRIVATE LINKER:--wrap=openat)  # See racing_creation_test.cpp.
target_compile_definitions(storage_tests PRIVATE STORED="${CMAKE_CURRENT_SOURCE_DIR}/stored")
