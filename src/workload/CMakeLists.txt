gridcast_layer(workload USES base os grid engine config launch)
