# The open metrics port showed table names, worker ids and the loss

**Found by** an independent, model-run check of the documented limits.

**Cause.** The series of the training were added to a page that has no authentication.

**Fix.** Unless a server has `--training-metrics`, `format_server_metrics` removes the workers' reports and the table names from its input, so a later
series cannot leak them either. The counters of all tables then form one sample. It is an option of the server, and no key of `cluster.toml`, because
workers of 0.4.0 refuse a file with an unknown key, and because its variable also reaches the servers of `up`, `run` and the chart.

**Test.** `test_incidents.py::test_metrics_show_nothing_of_the_training_by_default`. The dashboard's test runs with the variable.

**Cost.** The dashboard's panels of tables and workers need that one setting.
