#include "config/settings.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <locale>
#include <numeric>
#include <sstream>

#include "config/addresses.hpp"
#include "config/quantities.hpp"
#include "config/spares_text.hpp"
#include "config/toml.hpp"
#include "os/first_readings.hpp"
#include "os/read_text.hpp"

namespace gridcast::config {
namespace {

struct Given {
  std::string text;
  std::string origin;
};
using Givens = std::map<std::string, Given, std::less<>>;

bool reads_files_once = false;

// The fewest letters that must be added, dropped or changed to turn one text into the other.
std::size_t edit_distance(std::string_view one, std::string_view other) {
  std::vector<std::size_t> row(other.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : one) {
    std::size_t diagonal = row[0]++;
    for (std::size_t at = 1; at < row.size(); ++at) {
      const std::size_t changed = diagonal + (letter == other[at - 1] ? 0 : 1);
      diagonal = std::exchange(row[at], std::min({changed, row[at] + 1, row[at - 1] + 1}));
    }
  }
  return row.back();
}

// The setting that `name` misspells, cuts short or adds a word to, if any.
const Setting* nearest_setting(std::string name) {
  for (char& letter : name)
    letter = letter == '_' ? '-' : std::tolower(letter, std::locale::classic());
  const auto table = setting_table();
  const auto distance = [&](const Setting& setting) { return edit_distance(name, setting.name); };
  const auto nearest = std::ranges::min_element(table, {}, distance);
  if (distance(*nearest) <= std::max<std::size_t>(2, name.size() / 4)) return &*nearest;
  const auto alike = std::ranges::find_if(table, [&](const Setting& setting) {
    return setting.name.starts_with(name + '-') ||
           name.starts_with(std::string(setting.name) + '-');
  });
  return alike == table.end() ? nullptr : &*alike;
}

const Setting& find_setting(std::string_view name, std::string_view origin) {
  const auto table = setting_table();
  const auto found = std::ranges::find(table, name, &Setting::name);
  if (found != table.end()) return *found;
  const Setting* meant = nearest_setting(std::string(name));
  throw std::invalid_argument(fmt::format(
      "{}: there is no such setting; {}", origin,
      meant ? fmt::format("did you mean {}?", meant->name) : "docs/settings.md lists them"));
}

// Arrays become "5,77", arrays of arrays "0-1,8-9", and tables "broadcast=fences".
std::string flatten(const toml::node& value, std::string_view between) {
  std::vector<std::string> parts;
  if (const toml::array* items = value.as_array()) {
    for (const toml::node& item : *items) parts.push_back(flatten(item, "-"));
  } else if (const toml::table* entries = value.as_table()) {
    for (const auto& [key, item] : *entries) {
      parts.push_back(fmt::format("{}={}", key.str(), flatten(item, "-")));
    }
  } else if (value.is_string()) {
    return value.as_string()->get();
  } else {
    std::ostringstream text;
    text.imbue(std::locale::classic());
    text << toml::node_view(value);
    return text.str();
  }
  return fmt::format("{}", fmt::join(parts, between));
}

void add_file(Givens& givens, const std::string& path) {
  for (const auto& [key, value] : parse_toml(text_of_settings_file(path), path)) {
    std::string name(key.str());
    std::ranges::replace(name, '_', '-');
    const std::string origin = fmt::format("{}:{}: {}", path, key.source().begin.line, key.str());
    std::string text = flatten(value, ",");
    if (name == "spares" && value.is_array()) text += ',';  // Or [5] would read as a count.
    givens.emplace(find_setting(name, origin).name, Given{std::move(text), origin});
  }
}

void add_texts(Givens& givens, const SettingTexts& texts) {
  for (const auto& [name, text] : texts) {
    givens.emplace(find_setting(name, name).name, Given{text, name});
  }
}

Givens gather(const SettingTexts& flags, const SettingTexts& defaults) {
  Givens givens;
  add_texts(givens, flags);
  for (const Setting& setting : setting_table()) {
    if (const char* text = std::getenv(setting.variable().c_str())) {
      givens.emplace(setting.name, Given{text, setting.variable()});
    }
  }
  const auto file = givens.find("settings");
  if (file != givens.end() && !file->second.text.empty()) add_file(givens, file->second.text);
  add_texts(givens, defaults);
  return givens;
}

void check_together(const Settings& settings) {
  const Map map = settings.first_map();
  if (map.live_count() == 0) throw std::invalid_argument("dead: no node is left");
  if (!map.connected()) {
    throw std::invalid_argument("dead and cut: they leave the grid in pieces that cannot talk");
  }
  try {
    check_spares(map);
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("spares: {}", error.what()));
  }
  if (settings.checkpoints_on_disk && settings.disk_timeout < std::chrono::milliseconds(1))
    throw std::invalid_argument("disk-timeout: it must be at least 1ms");
  if (settings.checkpoints_on_disk && settings.near_partners)
    throw std::invalid_argument(
        "near-partners: it needs checkpoints in `memory`, and not on `disk`");
  if (settings.keeps_checkpoints && !settings.dead.empty() && !settings.spares.has_spares()) {
    throw std::invalid_argument(
        "checkpoints: such a job needs every rank, so a node that is declared dead needs a spare");
  }
  if (settings.timeouts.suspicion < 2 * settings.timeouts.heartbeat) {
    throw std::invalid_argument("suspicion-timeout: it must last at least two heartbeats");
  }
}

}  // namespace

std::string Settings::describe(NodeId any) const try {
  if (!hosts_may_change) return observe::describe_node(shape, any, hosts);
  return observe::describe_node(shape, any, host_names(read_addresses(addresses)));
} catch (const std::invalid_argument&) {  // The file has gone with its launcher.
  return shape.describe(any);
}

Map Settings::first_map() const {
  Map map(shape);
  map.set_holders(spares);
  for (const Link& link : cut) map.cut(link);
  for (const NodeId node : dead) map.set_live(node, false);
  return map;
}

std::string Setting::variable() const {
  std::string text = "GRIDCAST_";
  for (const char letter : name)
    text += letter == '-' ? '_' : std::toupper(letter, std::locale::classic());
  return text;
}

void read_settings_files_once() { reads_files_once = true; }

std::string text_of_settings_file(const std::string& path) {
  if (!reads_files_once) return os::read_text(path);
  static os::FirstReadings<std::string> texts;
  return texts.of(path, [](const std::string& file) { return os::read_text(file); });
}

Settings read_settings(const SettingTexts& flags, const SettingTexts& defaults) {
  const Givens givens = gather(flags, defaults);
  Settings settings;
  for (const Setting& setting : setting_table()) {
    const auto given = givens.find(setting.name);
    if (given == givens.end()) {
      setting.read(settings, setting.fallback);
      continue;
    }
    try {
      setting.read(settings, given->second.text);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{}: {}", given->second.origin, error.what()));
    }
  }
  check_together(settings);
  return settings;
}

std::string given_text(const SettingTexts& flags, std::string_view name) {
  const Givens givens = gather(flags, {});
  const auto given = givens.find(name);
  return given == givens.end() ? "" : given->second.text;
}

// Other software may set variables such as GRIDCAST_HOME, so a name that is near none is let be.
std::vector<std::string> misspelt_variables() {
  constexpr std::string_view kPrefix = "GRIDCAST_";
  std::vector<std::string> warnings;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    const Setting* meant =
        name.starts_with(kPrefix) ? nearest_setting(name.substr(kPrefix.size())) : nullptr;
    if (meant == nullptr || meant->variable() == name) continue;
    warnings.push_back(
        fmt::format("{} is no setting, and is ignored; did you mean {}?", name, meant->variable()));
  }
  return warnings;
}

std::map<std::string, std::string> as_variables(const SettingTexts& texts) {
  std::map<std::string, std::string> variables;
  for (const auto& [name, text] : texts) variables[find_setting(name, name).variable()] = text;
  return variables;
}

void check_ports(std::size_t ports) {
  if (ports != 1 && ports != 4)
    throw std::invalid_argument(fmt::format("a node has 1 port or 4, and not {}", ports));
}

SettingTexts grid_texts(const Map& map, std::size_t ranks_per_node) {
  return {{"grid", fmt::format("{}x{}", map.shape().rows, map.shape().columns)},
          {"wrap", fmt::to_string(map.shape().wrap)},
          {"ranks-per-node", fmt::to_string(ranks_per_node)},
          {"spares", spares_text(map.holders(), map.shape())},
          {"dead", nodes_text(map.dead_nodes())},
          {"cut", links_text(map.cuts())}};
}

std::string nodes_text(std::span<const NodeId> nodes) {
  std::string text;
  for (const NodeId node : nodes) text += fmt::format("{}{}", text.empty() ? "" : ",", index(node));
  return text;
}

std::string impairments_text(std::span<const Impairment> impairments) {
  std::vector<std::string> items;
  for (const Impairment& one : impairments) {
    const std::string place =
        one.is_of_port() ? nodes_text({&one.link.first, 1}) : links_text({&one.link, 1});
    items.push_back(fmt::format("{}:{}:{}:{}:{}", place, one.damaged, one.bandwidth,
                                time_text(one.stall), time_text(one.flap)));
  }
  return fmt::format("{}", fmt::join(items, ","));
}

std::string links_text(std::span<const Link> links, char between) {
  std::string text;
  for (const auto& [from, to] : links) {
    text += fmt::format("{}{}{}{}", text.empty() ? "" : ",", index(from), between, index(to));
  }
  return text;
}

std::string settings_reference() {
  std::string text = "| setting | default | meaning |\n| --- | --- | --- |\n";
  for (const Setting& setting : setting_table()) {
    text += fmt::format("| `{}` | {} | {} |\n", setting.name, setting.fallback, setting.meaning);
  }
  return text;
}

}  // namespace gridcast::config
