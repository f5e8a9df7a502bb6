gridcast_layer(workload USES os grid engine config launch)
