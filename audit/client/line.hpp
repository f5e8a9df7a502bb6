// One line of the record. It is written by one system call, so a SIGKILL loses nothing before it.
#pragma once

#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <sstream>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

namespace audit {

inline std::int64_t now_ns() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

// The process is spoiling its own buffers, so what they hold can no longer be judged.
inline std::atomic<bool> is_exiting = false;

class AuditLine {
 public:
  AuditLine(int file, std::string_view event)
      : file_(file), tells_of_buffers_(event == "return" || event == "later" || event == "claim") {
    text_.precision(17);
    text_ << R"({"event":")" << event << R"(","time":)" << now_ns();
  }
  AuditLine(const AuditLine&) = delete;
  ~AuditLine() {
    if (is_exiting && tells_of_buffers_) return;
    const std::string whole = text_.str() + "}\n";
    if (::write(file_, whole.data(), whole.size()) != std::ssize(whole)) std::abort();
  }

  template <class T>
  AuditLine& operator()(std::string_view key, const T& value) {
    text_ << ",\"" << key << "\":";
    put(value);
    return *this;
  }

 private:
  template <class T>
  void put(const T& value) {
    if constexpr (std::is_arithmetic_v<T>) {
      text_ << value;
    } else if constexpr (std::is_convertible_v<T, std::string_view>) {
      text_ << '"' << value << '"';
    } else {
      std::string_view comma;
      text_ << '[';
      for (const auto& each : value) {
        text_ << std::exchange(comma, ",");
        put(each);
      }
      text_ << ']';
    }
  }

  int file_;
  bool tells_of_buffers_;
  std::ostringstream text_;
};

// Ascending ranks as half-open runs, such as [0,5,6,1024].
inline std::vector<int> runs(const std::vector<int>& ranks) {
  std::vector<int> edges;
  for (const int rank : ranks) {
    if (edges.empty() || edges.back() != rank) edges.insert(edges.end(), {rank, rank});
    ++edges.back();
  }
  return edges;
}

}  // namespace audit
