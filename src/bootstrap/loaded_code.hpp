// The code that a node had as it called join(), which its launcher cannot see for itself:
// libraries, Python's modules, and a program that a script starts.
//
// If a named run's attempt gets no first map, its launchers compare this before the next. So they
// begin without a machine that has missed an upgrade, or wait for it. It only saves attempts: the
// nodes' handshake still decides.
#pragma once

#include <map>

#include "bootstrap/mailbox.hpp"

namespace gridcast::bootstrap {

struct LoadedCode {
  std::string words;                           // NAME=DIGEST, as those of digest_of_scripts().
  std::map<std::string, std::uint64_t> files;  // Each one's change time.
  std::uint64_t noted_at = 0;                  // In seconds since 1970.

  auto fields() { return std::tie(words, files, noted_at); }

  // `modules` is that setting.
  static void leave(const Mailbox& launcher, std::string words, std::string_view modules);
  static LoadedCode read(const Mailbox& mailbox);
  // Empty once a file has changed. Or after an hour, since a wrapper may stage other files now.
  std::string current_words() const;
};

}  // namespace gridcast::bootstrap
