#include "workload/toml_table.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "config/quantities.hpp"

namespace gridcast::workload {
namespace {

[[noreturn]] void refuse_at(const toml::source_region& where, std::string_view why) {
  throw std::invalid_argument(
      fmt::format("{}:{}: {}", where.path ? *where.path : "", where.begin.line, why));
}

}  // namespace

TomlTable::TomlTable(const toml::table& table, std::string title, std::initializer_list<Key> known)
    : table_(&table), title_(std::move(title)) {
  for (const auto& [key, ignored] : table) {
    if (std::ranges::find(known, key.str()) != known.end()) continue;
    refuse_at(key.source(), fmt::format("unknown key `{}` in {}, which takes {}", key.str(), title_,
                                        fmt::join(known, ", ")));
  }
}

void TomlTable::refuse(Key key, std::string_view why) const {
  const toml::node* blamed = table_->get(key);
  refuse_at((blamed != nullptr ? blamed : table_)->source(), fmt::format("`{}`: {}", key, why));
}

bool TomlTable::takes(Key key, bool is_used, std::string_view users) const {
  if (!is_used && has(key)) refuse(key, fmt::format("is only for {}", users));
  return is_used;
}

const toml::node& TomlTable::value(Key key) const {
  if (!has(key)) refuse_at(table_->source(), fmt::format("{} needs `{}`", title_, key));
  return *table_->get(key);
}

std::string TomlTable::text(Key key) const {
  if (!value(key).is_string()) refuse(key, "must be text in quotes");
  return value(key).as_string()->get();
}

std::filesystem::path TomlTable::path(Key key) const {
  const toml::source_path_ptr& file = value(key).source().path;
  return absolute(std::filesystem::path(file ? *file : "").parent_path() / text(key));
}

bool TomlTable::flag(Key key) const {
  if (!value(key).is_boolean()) refuse(key, "must be true or false");
  return value(key).as_boolean()->get();
}

std::int64_t TomlTable::integer(Key key, std::int64_t least, std::int64_t most) const {
  const auto* found = value(key).as_integer();
  if (found == nullptr) refuse(key, "must be a whole number");
  if (found->get() < least || found->get() > most) {
    refuse(key, fmt::format("must be from {} to {}, not {}", least, most, found->get()));
  }
  return found->get();
}

double TomlTable::number(Key key, double least, double most) const {
  const std::optional<double> found = value(key).value<double>();
  if (found && *found >= least && *found <= most) return *found;
  refuse(key, fmt::format("must be a number from {} to {}", least, most));
}

std::size_t TomlTable::choice(Key key, std::span<const std::string_view> names) const {
  const auto found = std::ranges::find(names, text(key));
  if (found != names.end()) return found - names.begin();
  refuse(key, fmt::format("\"{}\" is none of {}", text(key), fmt::join(names, ", ")));
}

template <class Parse>
auto TomlTable::quantity(Key key, Parse parse) const {
  const auto* bare = value(key).as_integer();
  const std::string written = bare != nullptr ? std::to_string(bare->get()) : text(key);
  try {
    return parse(written);
  } catch (const std::invalid_argument& error) {
    refuse(key, error.what());
  }
}

std::size_t TomlTable::size(Key key) const { return quantity(key, config::parse_size); }
double TomlTable::rate(Key key) const { return quantity(key, config::parse_rate); }
Duration TomlTable::time(Key key) const { return quantity(key, config::parse_time); }

const toml::array& TomlTable::array(Key key, std::string_view example) const {
  if (!value(key).is_array()) refuse(key, fmt::format("must be a list such as {}", example));
  return *value(key).as_array();
}

NodeId TomlTable::node(Key key, const toml::node& value, const Shape& shape) const {
  if (!value.is_integer()) refuse(key, "a node is a whole number");
  const std::int64_t number = value.as_integer()->get();
  if (static_cast<std::size_t>(number) < shape.size()) return node_id(number);
  refuse(key, fmt::format("the {} has no node {}", shape.describe(), number));
}

std::vector<NodeId> TomlTable::nodes(Key key, const Shape& shape) const {
  std::vector<NodeId> found;
  for (const toml::node& item : array(key, "[5, 77]")) found.push_back(node(key, item, shape));
  return found;
}

std::vector<Link> TomlTable::links(Key key, const Shape& shape) const {
  std::vector<Link> found;
  for (const toml::node& item : array(key, "[[0, 1]]")) {
    const toml::array* ends = item.as_array();
    if (ends == nullptr || ends->size() != 2) refuse(key, "a link is two nodes, as in [[0, 1]]");
    const Link link{node(key, ends->front(), shape), node(key, ends->back(), shape)};
    if (!shape.direction(link.first, link.second)) {
      refuse(key, fmt::format("the {} has no link between {} and {}", shape.describe(),
                              shape.describe(link.first), shape.describe(link.second)));
    }
    found.push_back(link);
  }
  return found;
}

TomlTable TomlTable::section(Key key, std::initializer_list<Key> known) const {
  if (!value(key).is_table()) refuse(key, fmt::format("must be a table: [{}]", key));
  return {*value(key).as_table(), fmt::format("[{}]", key), known};
}

std::vector<TomlTable> TomlTable::sections(Key key, std::initializer_list<Key> known) const {
  std::vector<TomlTable> found;
  if (!has(key)) return found;
  const std::string title = fmt::format("[[{}]]", key);
  for (const toml::node& item : array(key, title)) {
    if (!item.is_table()) refuse(key, fmt::format("must be tables: {}", title));
    found.emplace_back(*item.as_table(), title, known);
  }
  return found;
}

}  // namespace gridcast::workload
