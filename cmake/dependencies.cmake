# The system libraries, as one target.
find_package(Boost 1.81 REQUIRED COMPONENTS url)
find_package(fmt REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(system REQUIRED IMPORTED_TARGET
  libbpf libcares libdeflate libmaxminddb libnghttp2 libsystemd libxxhash libzstd prometheus-cpp-core tomlplusplus)

add_library(dependencies INTERFACE)
target_link_libraries(dependencies INTERFACE
  Boost::url fmt::fmt OpenSSL::SSL PkgConfig::system spdlog::spdlog Threads::Threads)
target_compile_definitions(dependencies INTERFACE BOOST_ALLOW_DEPRECATED_HEADERS)

# The ciphers that use VAES, which only x86-64 has.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(dependencies INTERFACE IPSec_MB gcrypt)
endif()
