"""A share of tools/operator-campaign."""

from harness import main
from operators_days import OperatorsDays


class AnOperator(OperatorsDays):
    def test_has_the_days_of_seed_0(self) -> None:
        self.play(0, 6)

    def test_has_the_days_of_seed_1(self) -> None:
        self.play(1, 6)

    def test_has_the_days_of_seed_2(self) -> None:
        self.play(2, 6)


if __name__ == "__main__":
    main()
