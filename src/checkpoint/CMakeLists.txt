gridcast_layer(checkpoint USES base os grid fabric engine storage client)
