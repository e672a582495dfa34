"""The suite's GPT, raced against torchft and hivemind. See docs/rivals.md."""
