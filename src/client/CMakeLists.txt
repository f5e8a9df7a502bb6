gridcast_layer(client USES base os grid plan fabric engine storage LIBRARIES Threads::Threads)
