// A job's status for a person, for a script, and for Prometheus.
#pragma once

#include <functional>

#include "observe/diagnosis.hpp"
#include "observe/standby_report.hpp"

namespace gridcast::observe {

struct RunAdvice {
  std::string run;                                                // Empty before it has begun.
  std::function<std::string(const std::string& host)> on_return;  // What brings its nodes back.
  std::optional<StandbyReport> standby = {};
  std::uint64_t attempt = 0;                 // Of a named run.
  std::optional<Duration> age_on_disk = {};  // Of the newest confirmed checkpoint.
  bool has_archive = false;
  std::optional<Duration> age_in_archive = {};  // Of its last copy, if one is known.
};

std::string status_text(const Diagnosis& diagnosis, const RunAdvice& advice);
std::string status_json(const Diagnosis& diagnosis, const RunAdvice& advice);
std::string status_metrics(const JobStatus& survey, const Diagnosis& diagnosis);

// Of a job in which no node answers.
std::string json_of_silent_job(std::string_view why);
std::string metrics_of_silent_job(std::size_t nodes);

}  // namespace gridcast::observe
