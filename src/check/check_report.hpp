// All that `gridcast check` has to say, as text and as JSON.
#pragma once

#include <nlohmann/json.hpp>

#include "check/findings.hpp"

namespace gridcast::check {

class CheckReport {
 public:
  CheckReport(Measurements measurements, const config::Settings& settings,
              std::optional<workload::Workload> workload);

  bool passed() const { return findings_.empty(); }
  const std::vector<Finding>& findings() const { return findings_; }
  std::string text() const;
  nlohmann::ordered_json json() const;

 private:
  std::string figures_text() const;
  std::string forecast_text() const;
  nlohmann::ordered_json machines_json() const;
  nlohmann::ordered_json links_json() const;

  Measurements measurements_;  // With no nodes, if the measuring was not finished.
  Capacities capacities_;
  std::optional<Forecast> forecast_;
  std::size_t scale_ = 1;
  std::vector<Finding> findings_;
};

}  // namespace gridcast::check
