set(Boost_USE_STATIC_LIBS ON)
find_package(Boost REQUIRED COMPONENTS context)
gridcast_layer(sim USES gridcast_client Boost::context fmt::fmt-header-only)
