// Finding the key and the neighbours through another launcher's channel, in two rounds. The first
// tells which nodes share a machine, so that a job that stays on one listens on loopback alone.
#include <fmt/format.h>

#include <algorithm>
#include <asio/ip/address.hpp>
#include <asio/ip/host_name.hpp>
#include <bit>
#include <sstream>

#include "bootstrap/blocking_call.hpp"
#include "bootstrap/job_config.hpp"
#include "os/machine.hpp"

namespace gridcast::bootstrap {
namespace {

using Exchange = decltype(JoinOptions::exchange);
using config::is_ipv6;
using Address = std::string;  // Numeric.

// Where one node listens. Cards are plain text, since a channel may be made for C strings.
struct Card {
  std::uint64_t machine = 0;
  config::HostPort listening;
  std::vector<Address> addresses;
  std::string host_name;

  std::string text() const {
    return fmt::format("{} {} {} {} @{}", machine, listening.host, listening.port,
                       fmt::join(addresses, " "), host_name);
  }
  static std::string host_name_in(const std::string& text) {
    return text.substr(text.find('@') + 1);
  }
  static Card parse(const std::string& text) {
    Card card;
    std::istringstream in(text);
    in.imbue(std::locale::classic());
    in >> card.machine >> card.listening.host >> card.listening.port;
    for (Address address; in >> address && address.front() != '@';)
      card.addresses.push_back(address);
    return card;
  }
};

std::vector<std::string> trade(const config::Settings& settings, const Exchange& exchange,
                               const std::string& mine) {
  std::vector<std::string> all = exchange(mine);
  if (all.size() != settings.ranks().processes()) {
    throw std::invalid_argument(fmt::format(
        "the job has {} ranks, but a {} with {} a node needs {}; set `grid` to fit", all.size(),
        settings.shape.describe(), settings.ranks_per_node, settings.ranks().processes()));
  }
  if (all[settings.process] != mine) {
    throw std::invalid_argument(
        fmt::format("this process is not rank {} of the exchange; set `rank`", settings.process));
  }
  return all;
}

int shared_bits(const Address& one, const Address& other) {
  const auto bytes_of = [](const Address& text) {
    return asio::ip::make_address_v6(is_ipv6(text) ? text : "::ffff:" + text).to_bytes();
  };
  const auto first = bytes_of(one);
  const auto second = bytes_of(other);
  const auto [mine, theirs] = std::ranges::mismatch(first, second);
  const auto bits = static_cast<int>(8 * (mine - first.begin()));
  if (mine == first.end()) return bits;
  return bits + std::countl_zero(static_cast<unsigned char>(*mine ^ *theirs));
}

// Tries a neighbour's addresses: those of IPv4 first, and those most like one of this machine's.
config::HostPort find_way(const Card& own, Card other) {
  if (other.listening.host != "0.0.0.0" && other.listening.host != "::") return other.listening;
  // An address that both have, such as a container bridge's, leads back here.
  std::erase_if(other.addresses, [&](const Address& address) {
    const bool has_family = std::ranges::count(own.addresses, is_ipv6(address), is_ipv6) > 0;
    return std::ranges::count(own.addresses, address) > 0 ||
           (is_ipv6(address) && (!has_family || !is_ipv6(other.listening.host)));
  });
  if (other.machine == own.machine || other.addresses.empty()) {
    return {"127.0.0.1", other.listening.port};
  }
  std::ranges::stable_sort(other.addresses, std::greater(), [&](const Address& address) {
    int most = 0;
    for (const Address& mine : own.addresses) most = std::max(most, shared_bits(mine, address));
    return std::pair(!is_ipv6(address), most);
  });
  const auto accepts = [&](const Address& one) {
    return dial({one, other.listening.port}, std::chrono::seconds(2)).error == 0;
  };
  return {*std::find_if(other.addresses.begin(), other.addresses.end() - 1, accepts),
          other.listening.port};
}

// Each greeting starts with its rank's machine_identity(). A host name would not do: ranks that
// have network namespaces of their own share a name, and no network.
Placement placement_of(const config::Settings& settings,
                       const std::vector<std::string>& greetings) {
  std::map<std::string, std::uint16_t> numbers;
  std::vector<std::uint16_t> machine_of_node;
  for (std::size_t node = 0; node < settings.shape.size(); ++node) {
    const std::string& greeting = greetings[settings.ranks().number({node_id(node)})];
    const std::string machine = greeting.substr(0, greeting.find(' '));
    machine_of_node.push_back(numbers.try_emplace(machine, numbers.size()).first->second);
  }
  return settings.placement.with_machines_of(Placement(std::move(machine_of_node)));
}

}  // namespace

JobConfig JobConfig::from_exchange(const config::Settings& settings, const Exchange& exchange) {
  Card own{.machine = os::machine_identity(),
           .addresses = os::interface_addresses(),
           .host_name = asio::ip::host_name()};
  const std::string machine = fmt::format("{} ", own.machine);
  const std::string secret =
      settings.process == 0 ? fmt::format("{:02x}", fmt::join(config::random_digest(), "")) : "";
  const std::vector<std::string> greetings = trade(settings, exchange, machine + secret);
  const bool one_machine = std::ranges::all_of(
      greetings, [&](const std::string& greeting) { return greeting.starts_with(machine); });
  JobConfig job{.settings = settings,
                .key = config::Key(std::as_bytes(std::span(greetings.front())))};
  // The key keeps this run from any other. Its recordings must be told from theirs too.
  const config::Digest run = job.key.derive("run", {});
  job.settings.run = config::run_from(std::as_bytes(std::span(run)));
  job.settings.job_name += '/' + run_text(job.settings.run);
  if (!settings.placement_given) job.settings.placement = placement_of(settings, greetings);
  if (settings.keeps_checkpoints && !settings.machines.is_known())
    job.settings.machines = placement_of(settings, greetings);

  own.listening.host = std::ranges::any_of(own.addresses, is_ipv6) ? "::" : "0.0.0.0";
  if (one_machine) own.listening.host = "127.0.0.1";
  if (!settings.listen.empty()) own.listening.host = settings.listen;
  job.listening_host = own.listening.host;
  job.open_local_socket();
  if (settings.slot() == 0) job.listeners.push_back(listen_on(own.listening));

  const std::vector<std::string> cards = trade(settings, exchange, own.text());
  observe::Hosts hosts;
  for (std::size_t node = 0; node < settings.shape.size(); ++node) {
    hosts.push_back(Card::host_name_in(cards[settings.ranks().number({node_id(node)})]));
  }
  job.settings.hosts = observe::unless_all_one(std::move(hosts));
  const Map map = settings.first_map();
  for (const Direction side : kDirections) {
    const std::optional<NodeId> neighbour = map.across(settings.node(), side);
    if (!neighbour || settings.slot() != 0) continue;
    job.neighbours[side] = find_way(own, Card::parse(cards[settings.ranks().number({*neighbour})]));
  }
  return job;
}

}  // namespace gridcast::bootstrap
