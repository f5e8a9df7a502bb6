#include "launch/mpi/variables.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "config/quantities.hpp"

namespace gridcast::launch {
namespace {

namespace fs = std::filesystem;

// `name` is as in a build folder. An installation has it in `folder`, below that of the libraries.
fs::path own_file(const fs::path& name, const fs::path& folder, std::string_view package) {
  const fs::path beside = fs::path(own_command()).parent_path();
  if (fs::exists(beside / name)) return beside / name;
  fs::path installed =
      (beside / GRIDCAST_LIBRARIES_FROM_COMMAND / folder / name).lexically_normal();
  if (fs::exists(installed)) return installed;
  throw std::invalid_argument(fmt::format("--mpi needs {}, which is built only if {} is installed",
                                          installed.string(), package));
}

std::string given_variable(const char* name) {
  const char* const value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// The user's come first, as they would under mpirun. But an MPI library would hide the drop-in.
std::string preloads_with(const std::string& drop_in) {
  const std::string given = given_variable("LD_PRELOAD");
  std::vector<std::string_view> libraries = config::words(given, ": ");
  const auto is_mpi = [](std::string_view library) {
    return fs::path(library).filename().string().starts_with("libmpi");
  };
  libraries.insert(std::ranges::find_if(libraries, is_mpi), drop_in);
  return fmt::to_string(fmt::join(libraries, ":"));
}

// Open MPI 4 and 5 both read these, and each passes over what it does not know.
std::map<std::string, std::string> open_mpi_variables() {
  return {
      {"OMPI_MCA_pml", "cm"},
      {"OMPI_MCA_mtl", "ofi"},
      {"OMPI_MCA_mtl_ofi_provider_include", "gridcast"},
      // For the one-sided calls of Open MPI 5. Open MPI 4 has `osc pt2pt`.
      {"OMPI_MCA_btl", "self,ofi"},
      {"OMPI_MCA_osc_rdma_mtls", "ofi"},
      // The drop-in cuts some calls into pieces that fit in this.
      {"OMPI_MCA_osc_pt2pt_buffer_size", "8192"},
      // Or it would take the MPI_MAX of signed integers as that of unsigned ones.
      {"OMPI_MCA_osc_rdma_acc_use_amo", "0"},
      // The others use shared memory or other networks, or sum by where the ranks happen to run.
      {"OMPI_MCA_coll", "^han,sm,hcoll,ucc,xhc,acoll,adapt"},
      {"OMPI_MCA_osc", "^ucx"},
      // It renumbers a graph's ranks by the machines, of which it is told only its own.
      {"OMPI_MCA_topo", "^treematch"},
      // Or Open MPI 4 takes a rank that its own mpirun has not started for a job of one.
      {"OMPI_MCA_schizo", "^orte,slurm,flux,jsm"},
      {"OMPI_MCA_ess", "pmi"},
      {"OMPI_MCA_pmix", "^s1,s2,cray,flux,isolated"},
  };
}

std::map<std::string, std::string> mpich_variables() {
  return {{"MPIR_CVAR_CH4_NETMOD", "ofi"},
          {"MPIR_CVAR_NOLOCAL", "1"},
          {"MPIR_CVAR_PMI_VERSION", "1"},
          // Or a rank would run on after a fatal error or MPI_Abort, until it is killed.
          {"MPIR_CVAR_COREDUMP_ON_ABORT", "1"},
          // Or MPI_Mrecv into a datatype with gaps may crash.
          {"MPIR_CVAR_CH4_OFI_ENABLE_PT2PT_NOPACK", "0"},
          // Or MPI_Isend would wait for room in the provider.
          {"MPIR_CVAR_CH4_OFI_ENABLE_INJECT", "0"}};
}

}  // namespace

std::map<std::string, std::string> mpi_variables(MpiHost host) {
  auto variables = host == MpiHost::openmpi ? open_mpi_variables() : mpich_variables();
  variables["GRIDCAST_MPI"] = name_of(host);
  variables["FI_PROVIDER"] = "gridcast";
  variables["FI_PROVIDER_PATH"] =
      own_file("libfabric/libgridcast-fi.so", "gridcast", "libfabric-dev").parent_path();
  const std::string name(name_of(host));
  variables["LD_PRELOAD"] =
      preloads_with(own_file("libgridcast_" + name + ".so", "", "lib" + name + "-dev"));
  // AddressSanitizer fears a preloaded library's malloc(), and the drop-in has none.
  variables["ASAN_OPTIONS"] = "verify_asan_link_order=0:" + given_variable("ASAN_OPTIONS");
  return variables;
}

std::string own_command() {
  static const std::string path = fs::read_symlink("/proc/self/exe");  // Later it may be "deleted".
  return path;
}

std::string pmix_program() { return own_file("gridcast-pmix", "gridcast", "libpmix-dev"); }

std::vector<std::string> variables_of_other_starters() {
  return {"PMIX_", "PMI_", "OMPI_COMM_WORLD_", "OMPI_MCA_orte_", "OMPI_MCA_ess_", "MPI_LOCAL"};
}

}  // namespace gridcast::launch
