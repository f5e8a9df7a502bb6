// What programs share whose scenes check themselves.
#pragma once

#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <numeric>
#include <thread>

namespace scenes {

using namespace std::chrono_literals;
using gridcast::any_rank;
using gridcast::any_tag;
using gridcast::Communicator;
using gridcast::Error;
using gridcast::Outcome;
using gridcast::Rank;
using gridcast::Request;
using Words = std::vector<std::uint32_t>;

inline constexpr std::size_t kLong = 300'000;

inline void check(bool holds, int line = __builtin_LINE()) {
  if (holds) return;
  std::cerr << "the check in line " << line << " fails" << std::endl;
  gridcast::abort(3);
}

inline const Outcome& expect(const Outcome& outcome, Error error = Error::none,
                             int line = __builtin_LINE()) {
  if (outcome.error() != error) std::cerr << outcome << '\n';
  check(outcome.error() == error, line);
  return outcome;
}

inline Words words(std::size_t count, std::uint32_t first) {
  Words made(count);
  std::iota(made.begin(), made.end(), first * 7919);
  return made;
}

inline void send(Communicator& group, std::size_t count, std::uint32_t first, Rank to,
                 gridcast::Tag tag = 0, int line = __builtin_LINE()) {
  const Words data = words(count, first);
  expect(group.send(data, to, tag), Error::none, line);
}

inline gridcast::Tag receive(Communicator& group, std::size_t count, std::uint32_t first, Rank from,
                             gridcast::Tags tags = 0, int line = __builtin_LINE()) {
  Words room(count + 2, 5);
  const Outcome outcome = expect(group.receive(room, from, tags), Error::none, line);
  Words wanted = words(count, first);
  wanted.insert(wanted.end(), {5, 5});
  check(room == wanted && outcome.bytes() == 4 * count, line);
  return outcome.tag();
}

inline void say(const std::string& line) { std::cout << line + '\n' << std::flush; }

inline void touch(const std::string& name) { std::ofstream(name).close(); }

inline void await_file(const char* name) {
  while (!std::filesystem::exists(name)) std::this_thread::sleep_for(10ms);
}

}  // namespace scenes
