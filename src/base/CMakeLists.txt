gridcast_layer(base LIBRARIES fmt::fmt-header-only xxhash ${SODIUM_ARCHIVE})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS "-O3;-mavx2")
  set_source_files_properties(checksum_avx512.cpp PROPERTIES COMPILE_OPTIONS "-O3;-mavx512f;-Wno-uninitialized")
endif()
