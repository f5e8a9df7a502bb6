set(Boost_USE_STATIC_LIBS ON)
find_package(Boost REQUIRED COMPONENTS context)
gridcast_layer(sim USES base os grid plan fabric engine client checkpoint LIBRARIES Boost::context)
