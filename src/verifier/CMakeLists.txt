gridcast_layer(verifier USES plan)
