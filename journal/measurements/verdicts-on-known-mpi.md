# Verdicts on the known issues of `--mpi`

| what happens | verdict |
| --- | --- |
| The PMIx server believes a caller's user. | [Fixed](../bugs/pmix-server-lets-another-user-in.md). |
| A static Open MPI might get wrong data. | It is refused in `MPI_Init`. That was tried with a static build of 4.1.4, with and without `-rdynamic`. |
| Open MPI 5 that is reached round the drop-in might get wrong data. | It is refused at `MPI_Init`, `MPI_Mrecv` and `MPI_Bsend_init`: the three tests of `provider.FlawsOfOpenMpi` pass with 5.0.11. A program that starts MPI through the drop-in, and looks an accumulate or `MPI_Start` up in the host's own library, is not noticed. That breaks the manual's rule to call MPI by name. |
