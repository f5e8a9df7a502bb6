gridcast_layer(bench USES base os grid observe config runtime sim history launch
               workload)
