#pragma once

#include "range/session_table.h"
#include "range/table_set.h"

namespace chainps {

/// Answers kListRows.
Outcome list_rows(const TableSet& tables, const ListRowsRequest& request, const Arc& arc = {});
/// Answers kListSessions.
Outcome list_sessions(const SessionTable& sessions, const TableSet& tables, const Arc& arc);

}  // namespace chainps
