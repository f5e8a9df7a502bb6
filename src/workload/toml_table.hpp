// One table of a TOML file. Whatever is wrong in it throws std::invalid_argument, with the line.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "config/toml.hpp"
#include "grid/map.hpp"

namespace gridcast::workload {

// Getters require their key. Ask has() first for one that is optional.
class TomlTable {
 public:
  using Key = std::string_view;

  // Refuses any key but `known`.
  TomlTable(const toml::table& table, std::string title, std::initializer_list<Key> known);

  bool has(Key key) const { return table_->contains(key); }
  bool has_text(Key key) const { return (*table_)[key].is_string(); }
  bool has_list(Key key) const { return (*table_)[key].is_array(); }
  // Returns `is_used`. Refuses the key if it is there to no purpose, as being only for `users`.
  bool takes(Key key, bool is_used, std::string_view users) const;
  std::string text(Key key) const;
  std::filesystem::path path(Key key) const;  // Absolute. It is given relative to the file.
  bool flag(Key key) const;
  std::int64_t integer(Key key, std::int64_t least, std::int64_t most) const;
  double number(Key key, double least, double most) const;
  std::size_t choice(Key key, std::span<const std::string_view> names) const;
  std::size_t size(Key key) const;
  double rate(Key key) const;
  Duration time(Key key) const;
  std::vector<NodeId> nodes(Key key, const Shape& shape) const;
  std::vector<Link> links(Key key, const Shape& shape) const;
  TomlTable section(Key key, std::initializer_list<Key> known) const;
  // Empty if the key is absent.
  std::vector<TomlTable> sections(Key key, std::initializer_list<Key> known) const;

  // Blames the key's line, or the table's if the key is absent.
  [[noreturn]] void refuse(Key key, std::string_view why) const;

 private:
  const toml::node& value(Key key) const;
  const toml::array& array(Key key, std::string_view example) const;
  NodeId node(Key key, const toml::node& value, const Shape& shape) const;
  template <class Parse>
  auto quantity(Key key, Parse parse) const;

  const toml::table* table_;
  std::string title_;
};

}  // namespace gridcast::workload
