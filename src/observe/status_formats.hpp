// A job's status for a person, for a script, and for Prometheus.
#pragma once

#include "observe/diagnosis.hpp"

namespace gridcast::observe {

std::string status_text(const Diagnosis& diagnosis);
std::string status_json(const Diagnosis& diagnosis);
std::string status_metrics(const JobStatus& survey, const Diagnosis& diagnosis);

}  // namespace gridcast::observe
