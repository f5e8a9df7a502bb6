// One process's record: a JSON object a line, written before the next step, so a kill loses none.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <string>
#include <vector>

inline double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

inline int g_record = -1;
inline int g_gaps =
    -1;  // These have a file of their own, so that the record grows only with progress.
inline std::atomic<int> g_life = 0;         // Counts this process's rejoins.
inline std::atomic<bool> g_ending = false;  // The process is destroying its own buffers.

class RecordLine {
 public:
  explicit RecordLine(const char* kind, int file = g_record)
      : file_(file),
        is_call_(kind == std::string_view("call")),
        text_("{\"k\":\"" + std::string(kind) + '"') {
    add("t", now()).add("life", g_life.load());
  }
  RecordLine(const RecordLine&) = delete;
  ~RecordLine() {
    text_ += "}\n";
    if ((is_call_ || !g_ending) && write(file_, text_.data(), text_.size()) < 0) _exit(9);
  }

  template <class Number>
  requires std::is_arithmetic_v<Number> RecordLine& add(const char* key, Number value) {
    return raw(key, std::to_string(value));
  }
  RecordLine& add(const char* key, std::string_view value) {
    std::string quoted = "\"";
    for (char c : value) quoted += c == '"' || c == '\\' || c < ' ' ? '\'' : c;
    return raw(key, quoted + '"');
  }
  // As "0-3,7", in the order given.
  RecordLine& add(const char* key, const std::vector<int>& ranks) {
    std::string runs;
    for (std::size_t first = 0, last = 0; first < ranks.size(); first = ++last) {
      while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
      runs += (first ? "," : "") + std::to_string(ranks[first]);
      if (last > first) runs += "-" + std::to_string(ranks[last]);
    }
    return add(key, runs);
  }

 private:
  RecordLine& raw(const char* key, const std::string& value) {
    text_ += ",\"" + std::string(key) + "\":" + value;
    return *this;
  }
  int file_;
  bool is_call_;  // Nothing else can be judged once the buffers are destroyed.
  std::string text_;
};

// For what only the rank itself can see, as it happens.
inline void breach(const char* promise, const std::string& text) {
  RecordLine("breach").add("id", promise).add("text", text);
}
