#include "launch/layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>
#include <asio/ip/tcp.hpp>
#include <set>

#include "base/checksum.hpp"
#include "base/codec.hpp"
#include "bootstrap/scripts.hpp"
#include "config/quantities.hpp"
#include "config/settings.hpp"
#include "config/starters.hpp"
#include "config/variables.hpp"
#include "launch/cluster/hosts.hpp"
#include "launch/host/named_run.hpp"
#include "launch/process/held_program.hpp"
#include "os/first_readings.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using config::SchedulerTask;
using Hosts = std::vector<std::string>;
using Wiring = std::vector<config::NodeAddress>;

// For a lost machine whose name has gone with it. The kernel sends no call to this address.
constexpr const char* kNowhere = "255.255.255.255";

// Jobs that start together on the same hosts need different ports, which all their launchers must
// know before they have met. So a job that has a name takes them from that, below those that the
// kernel hands to outgoing connections. Two jobs cannot share a wiring anyway.
std::size_t choose_first_port(const Cluster& cluster, const std::string& name) {
  if (cluster.first_port != 0) return cluster.first_port;
  return name.empty() || !cluster.wiring.empty() ? 7100 : 10000 + base::checksum(name) % 16000;
}

// The many small jobs of an ensemble would still meet on a port now and then.
std::string own_loopback_address(const SchedulerTask& task) {
  const std::uint64_t bits = base::checksum(task.job) >> 32;
  return fmt::format("127.{}.{}.{}", 1 + (bits >> 16) % 254, (bits >> 8) % 256, bits % 256);
}

Wiring read_wiring(const JobSpec& job) {
  if (job.cluster.wiring.empty()) return {};
  static os::FirstReadings<Wiring> wirings;
  Wiring wiring = wirings.of(job.cluster.wiring, config::read_addresses);
  if (wiring.size() != job.map.shape().size()) {
    throw std::invalid_argument(
        fmt::format("{} has {} addresses, and the {} needs one for each node",
                    job.cluster.wiring.string(), wiring.size(), job.map.shape().describe()));
  }
  for (const NodeId node : job.map.live_nodes()) {
    for (const Direction side : kDirections) {  // Every machine refuses a wire that none can use.
      if (const auto far = job.map.across(node, side))
        wiring[index(node)].way_to(wiring[index(*far)], side);
    }
  }
  return wiring;
}

// Empty for a job on this machine alone.
Hosts find_hosts(const Cluster& cluster, const Wiring& wiring,
                 const std::optional<SchedulerTask>& task, const config::Settings& given) {
  if (!cluster.hosts.empty()) return expand_hosts(cluster.hosts);
  Hosts hosts;
  for (const config::NodeAddress& node : wiring) {
    if (std::ranges::count(hosts, node.main.host) == 0) hosts.push_back(node.main.host);
  }
  if (!hosts.empty()) return hosts;
  if (!cluster.machine.empty()) throw std::invalid_argument("--machine needs --hosts or --wiring");
  if (!task) return {};
  if (task->on_one_host) return {given.listen.empty() ? own_loopback_address(*task) : "127.0.0.1"};
  if (task->hosts.empty()) {
    throw std::invalid_argument("mpirun does not tell tasks where the others are; add --hosts");
  }
  return expand_hosts(task->hosts);
}

std::size_t named_host(const Hosts& hosts, const std::string& name) {
  if (std::ranges::count(hosts, name) == 1) return std::ranges::find(hosts, name) - hosts.begin();
  const bool number = name.find_first_not_of("0123456789") == std::string::npos;
  if (number && config::parse_count(name) < hosts.size()) return config::parse_count(name);
  throw std::invalid_argument(fmt::format(
      "--machine {} is neither one of the hosts nor a number below {}", name, hosts.size()));
}

std::size_t find_self(const Hosts& hosts, const Cluster& cluster,
                      const std::optional<SchedulerTask>& task) {
  if (!cluster.machine.empty()) return named_host(hosts, cluster.machine);
  if (std::ranges::count_if(hosts, is_this_machine) != 1) {
    if (task) return task->number;
    constexpr auto kUnknown =
        "cannot tell which of the hosts this is; say so with --machine, before the program";
    if (std::ranges::none_of(hosts, is_this_machine)) throw os::Unavailable(kUnknown);
    throw std::invalid_argument(kUnknown);
  }
  const std::size_t host = std::ranges::find_if(hosts, is_this_machine) - hosts.begin();
  if (!task) return host;
  const std::size_t each = task->count / hosts.size();
  if (task->local < each) return host * each + task->local;
  throw std::invalid_argument(fmt::format("{} has more than its {} tasks", hosts[host], each));
}

std::vector<Machine> list_machines(const Hosts& hosts, std::size_t count, std::size_t port,
                                   bool may_be_lost) {
  if (count % hosts.size() != 0) {
    throw std::invalid_argument(
        fmt::format("{} tasks do not divide evenly among {} hosts", count, hosts.size()));
  }
  std::vector<Machine> machines;
  for (const std::string& host : hosts) {
    const std::string address =
        may_be_lost ? look_up_address(host).value_or(kNowhere) : numeric_address(host);
    const bool shared = count > hosts.size() || std::ranges::count(hosts, host) > 1;
    for (std::size_t task = 0; task < count / hosts.size(); ++task) {
      machines.push_back({shared ? fmt::format("{} (task {})", host, machines.size()) : host,
                          {address, static_cast<std::uint16_t>(port + machines.size())},
                          host});
    }
  }
  return machines;
}

Hosts find_pool(const JobSpec& job, const config::Settings& given, bool tasks) {
  const auto require = [](bool holds, const char* otherwise) {
    if (!holds) throw std::invalid_argument(std::string("--standby ") + otherwise);
  };
  require(job.cluster.wiring.empty(), "cannot go with --wiring: no machine has another's cables");
  require(!job.cluster.hosts.empty(), "needs --hosts");
  require(!tasks, "needs --machine under srun or mpirun, with one task on each machine");
  require(!job.fail_fast, "cannot go with --fail-fast, which ends a job that loses a machine");
  require(!given.programs_differ, "cannot go with --programs-differ: any machine may run any rank");
  require(given.listen.empty(), "cannot go with `listen`: name each machine by the address to use");
  Hosts pool = expand_hosts(job.cluster.hosts);
  require(pool.size() > 1, "needs two --hosts or more: a job on one machine ends with that");
  std::ranges::copy(expand_hosts(job.cluster.standby), std::back_inserter(pool));
  std::set<std::string> seen;
  for (const std::string& host : pool) {
    if (!seen.insert(host).second)
      throw std::invalid_argument(host + " is named twice in --hosts and --standby");
  }
  return pool;
}

std::vector<Machine> list_places(const GivenPlace& seat, std::size_t port) {
  std::vector<Machine> machines;
  for (const std::string& host : seat.hosts) {
    const std::string address = look_up_address(host).value_or(kNowhere);
    machines.push_back({host, {address, static_cast<std::uint16_t>(port + machines.size())}, host});
  }
  return machines;
}

// To check the job with, while this machine has no place.
GivenPlace any_seat(Hosts hosts, const Hosts& pool, std::size_t self) {
  const std::size_t place = self < hosts.size() ? self : 0;
  hosts[place] = pool[self];
  numeric_address(pool[self]);
  return {std::move(hosts), place};
}

// Only one machine would fail to listen, and all the others would wait for it.
void refuse_launchers_ports(const Wiring& wiring, const Hosts& hosts, std::size_t machines,
                            std::size_t first_port) {
  for (const config::NodeAddress& node : wiring) {
    const std::size_t port = node.main.port;
    if (port < first_port || port >= first_port + machines) continue;
    if (hosts[(port - first_port) / (machines / hosts.size())] != node.main.host) continue;
    throw std::invalid_argument(fmt::format(
        "the wiring has {}:{}, but the launchers use ports {} to {}; move them with --port",
        node.main.host, port, first_port, first_port + machines - 1));
  }
}

// The machine of each rank. Nodes go where the settings place them, if that is on as many machines
// as there are.
std::vector<std::size_t> share_out(const JobSpec& job, const Hosts& hosts, const Wiring& wiring,
                                   std::size_t machines, const Placement& wanted) {
  const Shape& shape = job.map.shape();
  const std::size_t ranks = job.ranks().processes();
  const bool task_a_rank = machines == ranks && shape.size() % hosts.size() == 0;
  if (machines > shape.size() && !task_a_rank) {
    throw std::invalid_argument(
        fmt::format("{} machines or tasks are too many for the {}: use at most one for each node, "
                    "or exactly one for each rank with whole nodes on a host",
                    machines, shape.describe()));
  }
  const Placement shares = wanted.machines() == machines
                               ? wanted
                               : Placement::spread(shape, std::min(machines, shape.size()));
  const bool wired =
      !job.cluster.wiring.empty() && job.cluster.hosts.empty() && machines == hosts.size();
  std::vector<std::size_t> of_node(shape.size());
  for (std::size_t node = 0; node < shape.size(); ++node) {
    of_node[node] = wired ? std::ranges::find(hosts, wiring[node].main.host) - hosts.begin()
                          : shares.machine(node_id(node));
  }
  std::vector<std::size_t> of_rank(ranks);
  for (std::size_t rank = 0; rank < ranks; ++rank) {
    const NodeId node = job.ranks().process(static_cast<ProcessNumber>(rank)).node;
    of_rank[rank] = machines > shape.size() ? rank : of_node[index(node)];
  }
  return of_rank;
}

// Hosts count by the names that they were written with. So a name that comes to mean another
// computer, or the same one as a second name, changes no plan.
Placement by_host(const Hosts& hosts, std::size_t machines,
                  const std::vector<std::size_t>& machine_of_node) {
  std::map<std::string_view, std::uint16_t> numbers;
  std::vector<std::uint16_t> host_of_node;
  for (const std::size_t machine : machine_of_node) {
    const std::string& host = hosts[machine / (machines / hosts.size())];
    host_of_node.push_back(numbers.try_emplace(host, numbers.size()).first->second);
  }
  return Placement(std::move(host_of_node));
}

bool on_loopback(const Machine& machine) {
  return asio::ip::make_address(machine.address.host).is_loopback();
}

bool is_rehearsal(const std::vector<Machine>& machines) {
  return std::ranges::count_if(machines, on_loopback) >=
             std::min<std::ptrdiff_t>(2, std::ssize(machines)) &&
         std::ranges::all_of(machines, [](const Machine& it) {
           return on_loopback(it) || it.address.host == kNowhere;
         });
}

bool is_any_address(const std::string& host) {
  asio::error_code unreadable;
  return asio::ip::make_address(host, unreadable).is_unspecified();
}

// For a job on this machine alone whose nodes all listen on one address, and so cannot share a
// port. The kernel picks ports that are free on every address, so that other jobs are not in the
// way.
Wiring addresses_at(const std::string& listen, std::size_t nodes) {
  constexpr std::size_t kTriesForEach = 100;
  using asio::ip::tcp;
  const tcp::endpoint any_port(config::is_ipv6(listen) ? tcp::v6() : tcp::v4(), 0);
  const std::string host = is_any_address(listen) ? "127.0.0.1" : listen;
  asio::io_context io;
  std::set<std::uint16_t> ports;
  Wiring addresses;
  for (std::size_t tries = 0; addresses.size() < nodes; ++tries) {
    if (tries == kTriesForEach * nodes) {
      throw std::invalid_argument("too few ports are free for `listen`; choose some with --port");
    }
    // Closed at once, since there may be more nodes than this process may have descriptors.
    const std::uint16_t port = tcp::socket(io, any_port).local_endpoint().port();
    if (ports.insert(port).second) addresses.push_back({{host, port}});
  }
  return addresses;
}

}  // namespace

config::Settings given_settings(const JobSpec& job) {
  config::SettingTexts texts = config::grid_texts(job.map, job.ranks_per_node);
  texts.insert(job.settings.begin(), job.settings.end());
  return config::read_settings(texts);
}

JobLayout::JobLayout(const JobSpec& job) : addresses(read_wiring(job)) {
  const std::size_t nodes = job.map.shape().size();
  std::optional<SchedulerTask> task = config::this_task();
  if (task) schedulers_job = config::job_name_from(task->job);
  if (!job.cluster.machine.empty()) task.reset();
  tasks = task.has_value();
  const config::Settings given = given_settings(job);
  rejoin = given.rejoin;
  programs_differ = given.programs_differ;
  may_differ = job.terms.empty() ? given.may_differ : "*";
  if (tasks && rejoin != RunId::none) {
    throw std::invalid_argument("the tasks of srun or mpirun found a run, and cannot --rejoin one");
  }
  if (!job.cluster.standby.empty()) pool = find_pool(job, given, tasks);
  Hosts hosts = find_hosts(job.cluster, addresses, task, given);
  const bool alone = hosts.empty();
  if (given.ranks().processes() == 1 && alone && job.terms.empty() &&
      config::given_text(job.settings, "grid").empty()) {
    config::refuse_to_be_one_of_many_lone_jobs(job.program.at(0));
  }
  if (alone) config::refuse_tasks_without_a_count();
  if (alone) hosts = {"127.0.0.1"};
  if (alone && job.cluster.first_port == 0) {
    addresses = given.listen.empty() ? config::loopback_addresses(nodes)
                                     : addresses_at(given.listen, nodes);
    has_picked_ports = !given.listen.empty();
  }

  // Each launcher has a port of its own, and each host's nodes have the ports after all those.
  const std::size_t first_port =
      choose_first_port(job.cluster, given.job_name + (tasks ? schedulers_job : ""));
  if (pool.empty()) {
    machines =
        list_machines(hosts, task ? task->count : hosts.size(), first_port, job.named && !tasks);
  } else {
    self_in_pool = find_self(pool, job.cluster, task);
    const GivenPlace seat =
        job.cluster.seat ? *job.cluster.seat : any_seat(hosts, pool, self_in_pool);
    machines = list_places(seat, first_port);
    self = seat.place;
  }
  if (!job.cluster.wiring.empty())
    refuse_launchers_ports(addresses, hosts, machines.size(), first_port);
  job_name = given.job_name;
  if (job_name.empty()) {
    // Hosts count as they were written, since machines may resolve a name differently.
    job_name = config::job_name_from(fmt::format("{} {} {}", fmt::join(hosts, ","), first_port,
                                                 config::addresses_text(addresses)));
  }
  if (pool.empty()) self = find_self(hosts, job.cluster, task);
  if (pool.empty() && machines[self].address.host == kNowhere) numeric_address(machines[self].host);
  if (on_loopback(machines[self]) && !is_rehearsal(machines)) {
    const auto is_ipv6 = [](const Machine& it) { return config::is_ipv6(it.address.host); };
    everywhere = std::ranges::any_of(machines, is_ipv6) ? "::" : "0.0.0.0";
  }

  const std::vector<std::size_t> machine_of =
      share_out(job, hosts, addresses, machines.size(), given.placement);
  for (std::size_t node = 0; node < nodes; ++node) {
    machine_of_node.push_back(machine_of[job.ranks().number({node_id(node)})]);
  }
  real_machines = by_host(hosts, machines.size(), machine_of_node);
  placement = given.placement;
  if (!given.placement_given) placement = placement.with_machines_of(real_machines);
  give_nodes_addresses(hosts, first_port, alone || !everywhere.empty() ? given.listen : "");
  for (ProcessNumber number = 0; number < std::ssize(machine_of); ++number) {
    if (machine_of[number] == self && job.map.live(job.ranks().process(number).node)) {
      ranks.push_back(number);
    }
  }
}

void JobLayout::give_nodes_addresses(const Hosts& hosts, std::size_t first_port,
                                     const std::string& listen) {
  const std::size_t nodes = machine_of_node.size();
  // This machine's nodes are then not to be found at its loopback name.
  const bool listens_elsewhere = !listen.empty() && !is_any_address(listen);
  std::map<std::string, std::size_t> ports_taken;
  for (std::size_t node = addresses.size(); node < nodes; ++node) {
    const std::string& host = machines[machine_of_node[node]].address.host;
    const std::string& name = hosts[machine_of_node[node] / (machines.size() / hosts.size())];
    // A place has the same ports on any host, after the roster's.
    const std::size_t port =
        first_port + machines.size() +
        (pool.empty() ? ports_taken[host == kNowhere ? name : host]++ : ++ports_taken[name]);
    if (port > UINT16_MAX) {
      throw std::invalid_argument(
          fmt::format("--port {} leaves too few ports above it", first_port));
    }
    const bool has_moved = listens_elsewhere && host == machines[self].address.host;
    addresses.push_back({{has_moved ? listen : host, static_cast<std::uint16_t>(port)}});
  }
  for (std::size_t node = 0; node < nodes && hosts.size() > 1; ++node) {
    std::string& name = addresses[node].host_name;
    if (name.empty()) name = machines[machine_of_node[node]].host;
  }
}

config::HostPort JobLayout::listening_address() const {
  const config::HostPort& own = machines[self].address;
  return {everywhere.empty() ? own.host : everywhere, own.port};
}

config::HostPort JobLayout::roster_address() const {
  return {listening_address().host, static_cast<std::uint16_t>(machines.back().address.port + 1)};
}

void JobLayout::move(std::size_t machine, const std::string& host, const std::string& address) {
  const bool is_another = std::exchange(machines[machine].host, host) != host;
  if (is_another) machines[machine].name = host;
  const std::string before = std::exchange(machines[machine].address.host, address);
  for (std::size_t node = 0; node < addresses.size(); ++node) {
    if (machine_of_node[node] != machine) continue;
    if (addresses[node].main.host == before) addresses[node].main.host = address;
    if (is_another) addresses[node].host_name = host;
  }
}

std::string launchers_variables(const JobLayout& layout, const config::Key& key) {
  os::Environment own = os::first_environment();
  const os::Environment inherited = config::environment_of_task();
  if (inherited.empty()) own["PWD"] = os::current_folder();
  return config::variables_digest(own, inherited, layout.may_differ, key);
}

// Paths and addresses may differ from machine to machine, so they are left out of the job.
Identity identity_of(const JobSpec& job, const JobLayout& layout, const std::string& variables) {
  Identity identity{
      .job = base::checksum(fmt::format(
          "{} {} {} {} {}", job.map.shape().describe(), config::nodes_text(job.map.live_nodes()),
          config::links_text(job.map.cuts()), job.ranks_per_node, job.terms)),
      .variables = base::checksum(variables),
      .programs_differ = layout.programs_differ};
  identity.job += static_cast<std::uint64_t>(job.mpi);
  if (!job.terms.empty() || layout.machines.size() == 1) return identity;
  std::vector<std::string> command = job.program;
  const HeldProgram& program = HeldProgram::named(command.front());
  identity.build = program.digest();
  if (job.named) {
    identity.scripts =
        bootstrap::digest_of_scripts(program.path(), command) + job.named->loaded.current_words();
  }
  identity.command_here = base::checksum(base::encode(command));
  command.front() = std::filesystem::path(command.front()).filename();
  identity.command = base::checksum(base::encode(command));
  return identity;
}

}  // namespace gridcast::launch
