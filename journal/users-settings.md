# For a user of Adam or Muon, their own length, decay and time
