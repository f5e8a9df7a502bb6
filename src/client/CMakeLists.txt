gridcast_layer(client USES gridcast_engine Threads::Threads)
