# Libraries are compiled in or linked statically, so that a built program runs on machines that
# have none of them installed, and so that none shows through libgridcast's API.
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(xxhash INTERFACE)
target_compile_definitions(xxhash INTERFACE XXH_INLINE_ALL)

include(CheckLanguage)
check_language(Fortran)
if(CMAKE_Fortran_COMPILER)
  enable_language(Fortran)
endif()

# The system's Python is the one that the distribution's NumPy serves.
set(Python_ROOT_DIR /usr CACHE PATH "Where the Python to build for is installed")

# Asio chooses its allocator by which standard headers came before it, so files would disagree.
add_compile_definitions(ASIO_DISABLE_STD_ALIGNED_ALLOC)

find_library(SODIUM_ARCHIVE libsodium.a REQUIRED)
find_library(CRYPTO_ARCHIVE libcrypto.a REQUIRED)
