#pragma once

#include "workload/workload.h"

// Operations on a table whose rows are created, assigned, deleted and created again, while its definition changes.
//
// Each definition has an exponent e, with which a gradient of 1 gives a new row the value -2^e. That takes both its
// learning rate and its epsilon, so the value tells which definition the push has met.
namespace chainps::simulation {

TableSpec make_churn_table_spec();
/// Returns the value of a new row after a gradient of 1.
float compute_first_step(const Optimizer& optimizer);

/// Each creates the table instead, if no worker has yet.
void push_churn_rows(Workload& workload, Worker& worker);
void delete_churn_rows(Workload& workload, Worker& worker);
void alter_churn_table(Workload& workload, Worker& worker);

}  // namespace chainps::simulation
