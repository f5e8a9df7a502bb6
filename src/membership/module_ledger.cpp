#include "membership/module_ledger.hpp"

#include <algorithm>

namespace gridcast::membership {

namespace {
bool overrules(const LoadedModule& one, const LoadedModule& other) {
  if (one.is_reload != other.is_reload) return one.is_reload;
  const auto order = std::tie(one.time, one.digest) <=> std::tie(other.time, other.digest);
  return one.is_reload ? std::is_gt(order) : std::is_lt(order);
}
}  // namespace

std::vector<LoadedModule> ModuleLedger::note_own(Slot slot, const LoadedModule& loaded) {
  has_own_ = true;
  if (!loaded.is_reload) first_loads_[{slot, loaded.name}] = loaded;
  std::erase_if(suspects_, [&](const auto& suspect) {
    return suspect.first == slot && suspect.second.name == loaded.name;
  });
  clear_suspects(loaded);
  const auto [place, is_new] = entries_.try_emplace(loaded.name, Entry{loaded});
  auto& [standing, is_loaded_here, is_inherited] = place->second;
  is_loaded_here = true;
  if (is_new) return {loaded};
  if (standing.digest == loaded.digest) return {};
  if (overrules(loaded, standing) && (loaded.is_reload || !is_inherited)) {
    standing = loaded;
    return {loaded};
  }
  const bool has_yet_to_reload = standing.is_reload && !is_inherited && loaded.time < standing.time;
  if (!loaded.is_reload && !has_yet_to_reload) suspects_.emplace_back(slot, loaded);
  return {};
}

ModuleNews ModuleLedger::hear(const ModuleNews& news) {
  ModuleNews taken;
  for (const LoadedModule& heard : news.modules) {
    if (takes(heard)) taken.modules.push_back(heard);
  }
  for (const ReloadInCall& heard : news.in_calls) {
    if (takes(heard)) taken.in_calls.push_back(heard);
  }
  return taken;
}

bool ModuleLedger::takes(const LoadedModule& heard) {
  clear_suspects(heard);
  const auto [place, is_new] = entries_.try_emplace(heard.name, Entry{heard});
  auto& [standing, is_loaded_here, is_inherited] = place->second;
  if (!is_new && !overrules(heard, standing)) return false;
  if (is_loaded_here && !heard.is_reload && standing.digest != heard.digest) odd_one_ = heard.name;
  standing = heard;
  is_inherited = !has_own_;
  return true;
}

bool ModuleLedger::takes(const ReloadInCall& heard) {
  if (heard.epoch < epoch_of_calls_) return false;
  if (std::exchange(epoch_of_calls_, heard.epoch) != heard.epoch) in_calls_.clear();
  clear_suspects(heard.reload);
  const auto [place, is_new] = in_calls_[heard.communicator].try_emplace(heard.reload.name, heard);
  ReloadInCall& standing = place->second;
  if (is_new) return true;
  if (std::tie(heard.sequence, heard.reload.time, heard.reload.digest) <=
      std::tie(standing.sequence, standing.reload.time, standing.reload.digest)) {
    return false;
  }
  standing = heard;
  return true;
}

bool ModuleLedger::is_news(const ReloadInCall& own) const {
  const auto reloads = in_calls_.find(own.communicator);
  if (own.epoch != epoch_of_calls_ || reloads == in_calls_.end()) return true;
  const auto standing = reloads->second.find(own.reload.name);
  return standing == reloads->second.end() || standing->second.reload.digest != own.reload.digest;
}

void ModuleLedger::clear_suspects(const LoadedModule& loaded) {
  if (!loaded.is_reload) return;
  std::erase_if(suspects_, [&](const auto& suspect) {
    return suspect.second.name == loaded.name && suspect.second.digest == loaded.digest;
  });
}

void ModuleLedger::judge_first_loads(Slot slot, const LoadedCode& code) {
  for (const auto& [its_slot, loaded] : suspects_) {
    if (its_slot == slot && loaded.time <= code.latest_load) odd_one_ = loaded.name;
  }
}

void ModuleLedger::judge_against_reloads(Slot slot, const LoadedCode& code, Epoch epoch,
                                         std::uint64_t communicator) {
  const auto reloads = in_calls_.find(communicator);
  if (epoch != epoch_of_calls_ || reloads == in_calls_.end()) return;
  for (const auto& [name, standing] : reloads->second) {
    const LoadedModule* const own = version_in(slot, code, name);
    if (own != nullptr && own->digest != standing.reload.digest) odd_one_ = name;
  }
}

const LoadedModule* ModuleLedger::version_in(Slot slot, const LoadedCode& code,
                                             const std::string& name) const {
  const auto reload = std::ranges::find(code.reloads, name, &LoadedModule::name);
  if (reload != code.reloads.end()) return &*reload;
  const auto first = first_loads_.find({slot, name});
  if (first == first_loads_.end() || first->second.time > code.latest_load) return nullptr;
  return &first->second;
}

std::vector<LoadedModule> ModuleLedger::all() const {
  std::vector<LoadedModule> modules;
  modules.reserve(entries_.size());
  for (const auto& [name, entry] : entries_) modules.push_back(entry.standing);
  return modules;
}

}  // namespace gridcast::membership
