#include "membership/code_ledger.hpp"

#include "base/checksum.hpp"

namespace gridcast::membership {

bool CodeLedger::takes(const CodeNews::Entry& entry) {
  const auto [place, is_new] = entries_.try_emplace(entry.path, entry);
  CodeNews::Entry& standing = place->second;
  if (!is_new && standing <= entry) return false;
  const auto own = complaints_.find(entry.path);
  if (own != complaints_.end() && entry.binds && entry.digest != standing.digest)
    complaint_ = own->second;
  standing = entry;
  return true;
}

CodeNews CodeLedger::note_own(const std::vector<LoadedFile>& files) {
  CodeNews news;
  for (const LoadedFile& file : files) {
    CodeNews::Entry own{base::checksum(file.path)};
    if (!file.is_reload) own = {own.path, true, file.lateness, file.digest};
    const auto standing = entries_.find(own.path);
    const bool agrees = standing != entries_.end() && standing->second.digest == own.digest;
    if (!agrees && takes(own)) {
      news.entries.push_back(own);
    } else if (!agrees && standing->second.binds) {
      complaint_ = file.complaint;
    }
    complaints_.emplace(own.path, file.complaint);
  }
  return complaint_ ? CodeNews() : news;
}

CodeNews CodeLedger::hear(const CodeNews& news) {
  CodeNews fresh;
  for (const CodeNews::Entry& heard : news.entries) {
    if (takes(heard)) fresh.entries.push_back(heard);
  }
  return fresh;
}

CodeNews CodeLedger::all() const {
  CodeNews news;
  news.entries.reserve(entries_.size());
  for (const auto& [path, entry] : entries_) news.entries.push_back(entry);
  return news;
}

}  // namespace gridcast::membership
