# Verdicts on the known issues of `--mpi`

| what happens | verdict |
| --- | --- |
| The PMIx server believes a caller's user. | [Fixed](../bugs/pmix-server-lets-another-user-in.md). |
