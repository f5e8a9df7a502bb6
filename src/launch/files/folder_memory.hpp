// What a launcher's temporary folder holds, so that it can be put back if the system empties it.
//
// Notes come and go all the time, and nothing says who has removed one. But nobody of the job
// removes the *lasting* ones, such as the key. If one of those has gone, so has all that was lost
// around that time. A cleaner that goes by age finds none that is old.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <tuple>

namespace gridcast::launch {

class FolderMemory {
 public:
  explicit FolderMemory(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Reads what has changed. Returns false, and forgets nothing, if a lasting file has gone.
  bool look();
  // Into the folder, which must exist. It replaces nothing.
  void put_back() const;

 private:
  struct Entry {
    std::filesystem::file_type type = {};
    std::tuple<std::uint64_t, std::int64_t, std::int64_t, std::int64_t> version;
    std::string text;  // Or a link's target.
    unsigned looks_missed = 0;
  };

  void read(const std::string& name);
  void put_back(const std::string& name, const Entry& entry) const;

  std::filesystem::path folder_;
  std::map<std::string, Entry> entries_;
};

}  // namespace gridcast::launch
