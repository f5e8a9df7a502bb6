gridcast_layer(base LIBRARIES compiled_fmt xxhash ${SODIUM_ARCHIVE})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS "-O3;-mavx2")
  set_source_files_properties(checksum_avx512.cpp PROPERTIES COMPILE_OPTIONS "-O3;-mavx512f;-Wno-uninitialized")
  set_source_files_properties(checksum_avx2.cpp checksum_avx512.cpp PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
endif()
